# S7: One stranger stopped a mirror when two handovers came close together

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorThatIsSeveralHandoversBehindGetsThemThoughTheRateIsSpent`

**How it showed.** One address spent a member's rate. Two members then renewed their keys 20 s apart, and the mirror that followed that member got no more rounds.

**Cause.** A request for the lineage passed a spent rate only if it was at most one handover behind.

**Fix.** Every request for the lineage with its changes is vital. While the rate is spent it gets two handovers, and the mirror asks for the next.

**Cost.** Under such a flood, a mirror that is far behind learns two handovers every 2 s.

**Runs.** The test fails on the old code. In the scene `two-handovers` the longest wait was 2.0 s. Its control was not run to its end.
The scene's first run did not get past its set-up, on full cores. It showed that the fix for [S1](S1-one-word.md) kept a devnet that starts behind from printing rounds, which is mended.
