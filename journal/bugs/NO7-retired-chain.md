# NO7: A retired chain's last rounds cannot be exported, and two small faults

**State:** fixed in part. **Found by:** a tester. **Test:** `TestARetiredChainsLastRoundsAreExported`, `TestAnIndexThatCannotBeReadIsNotReplaced`, `setup.txt`

| how it showed | cause | fix |
| --- | --- | --- |
| `setup mirror --retired` failed on a mirror that had upstreams. | The settings kept them. | It clears the upstreams, the pin and the archives. |
| `export` replaced an index that gave a read error, and filled the folder from round 1. | Every error counted as damage. | It goes on only if the index is absent or malformed. |
| `export` told a retired chain's reader to wait for a round that will never come. | An export holds only whole tiles that no resume can change. | Open. The message now points to `watch --json`, which saves those rounds with their proofs. |

**What is left** needs a short last tile, and so a new format for both verifiers. That was not tried. The first test is expected to fail.

**Cost.** None.
