# YS2: Behind a balancer, a mirror that was behind made a sound chain look forged

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorThatIsBehindMakesNoSoundHistoryInvalid`, `TestGetCallsNoMirrorThatIsBehindAForger`, `TestOnlyALineageWithATotalProvesALie`, and "asks again for a lineage with no total" in `js/test/handovers.test.js`

**How it showed.** One of two mirrors behind nginx was cut off while a member renewed its keys. In three tries of five, `audit` ended with status 1, which means invalid. Now and then `get` did too.

**Cause.** The round came from the good mirror, and the lineage from the other, which named no total since it might be behind. Readers took one URL for one machine, and the missing handover for a lie.

**Fix.** Only a lineage with a total proves that lie. One without is asked for up to three times, since a balancer takes its mirrors in turn, and then counts as no answer.
With the tester's script, five audits of five then passed.

The Go client follows the same rule for seals, tiles, stamps, members' names and a trusted committee (`learnEnough`). The TypeScript client never called this a lie, but gave up after one request, and now makes three too.

**Cost.** A liar that names no total is no longer called one, and can have its lineage read twice more. So can an export, whose total the Go and TypeScript clients never take for complete.
In Go, one that lacks a needed handover is now unavailable, not invalid. Its answer is refused as before.

**What is left.** Other readers take turns at a balancer too, so all three asks can reach the mirror that lags. A second tester's `get` then ended as unavailable in 9 runs of 150 (YV1). No false stamp passed in 35 cases with liars.
