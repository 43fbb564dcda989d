# WP1: Beside a hung mirror, a read begun just before its round was due ended in "not yet"

**State:** fixed in part. **Found by:** a tester. **Test:** `TestServersThatDeniedARoundBeforeItWasDueAreAskedAgain`, `TestAnEarlyDenialIsNotPassedOnOnceTheRoundIsDue`, `TestAnEarlyDenialCostsAtMostOneMoreRequest`, `js/test/client.test.js`

**How it showed.** One mirror of four was paused. In both clients, a read that began about half a second early took 5 s, and then said that the round was not published. Three mirrors had served it for over 4.5 s by then.
It showed in 4 runs of 4, and in neither of two without the pause.

**Cause.** The good mirrors denied the round while that was true. When the silent one had had its 0.7 s, the round was due, so the read gave it the whole 5 s. It never went back to the others, and then passed their old denials on.

**Fix.** A read that is still waiting when its round is due forgets the denials from before, and asks those servers once more (`client/ask.go`, `js/src/client/reads.ts`).
It looks at the clock when the 0.7 s end, and before it gives up. TypeScript takes a round as due 0.25 s after its time, as it does for any denial.

**Cost.** One more request to each server that denied the round, in such a read only. In Go these are joint reads, so a client's polls share them.

**What is left** is [WB2](WB2-stale-denial-with-a-fast-clock.md).
