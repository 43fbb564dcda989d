# X2: Old copies that came back hid a newer lineage and tip

**State:** fixed. **Found by:** a tester. **Test:** `TestOldCopiesThatComeBackHideNoHandoverAndNoTip`

**How it showed.** For one run, a mirror could open neither copy of its lineage and its tip. It wrote spares, and served three handovers. Then the old files came back, as after fsck.
At its next start it had two handovers, and with its upstreams down it answered 503 for a round that it had served. The fix for [BS1](BS1-read-error-hides-a-write.md) had caused this.

**Cause.** The highest version of all places counts, but a start that can read no copy begins again at 1.

**Fix.** Both values only grow, so a tip's version is now at least its height, and a lineage's at least its length. That costs nothing, and no format has changed.
An old index can still outrank a new one. It is then like one from a backup: the files' lengths and the scrub correct it.

**What was run.** The test was seen to fail without the fix. On real processes the case failed once before the fix, and passed once each after it, before BS1's fix, and with no damage.
