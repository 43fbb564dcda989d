# H7: An emptied member with a slow clock denied its last round for a moment

**State:** fixed. **Found by:** a tester. **Test:** `TestSharesOfTheNextRoundDoNotShowThatItIsUnopened`

**How it showed.** A member served a round, was killed, lost its data, and started with a slow clock. For 2 to 4 ms it gave 404 for that round, in 6 of 24 starts. Nobody lied.

**Cause.** Since [AS3](AS3-before-round-1.md), a member must hear from others that are no further than it is. It counted those that had sent a share of its next round. But it may have opened that round with those very shares before it restarted.

**Fix.** Only a member that has sent no share of that round counts. Otherwise the member waits until it has opened the round, or the others have confirmed a halt.

**Cost.** A member with a slow clock that starts in a halt may give 503 for longer, if the others have released just one overdue round.

**Runs.** The test fails without the fix. The tester's script found no 404 in 14 starts with a slow clock, and none in the 7 of its control.

A second tester read the change and its tests, and found no fault, but made no run of real programs against it.
