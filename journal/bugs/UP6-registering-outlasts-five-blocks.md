# UP6: On a small beacon, registering can take over five blocks

**State:** open. **Found by:** a tester. **Test:** `TestTheSoonestDrawCanBeStampedWithinFiveShortBlocks`, expected to fail

**How it shows.** With four healthy members and blocks of 20 s, `draw commit` took 109 s when it began 2 s into a minute, and 50 s when it began 50 s into one. P56 allows 100 s.

**Cause.** `draw.Soonest` leaves three blocks for registering, and then rounds up, since an ID's closing time is a whole minute. No block takes the claim until a lookahead before that time.
With blocks of a minute, as among 120 members, the rounding fits.

**What was weighed.** Leaving fewer blocks would let a slow block make the plan late, which its checkers show for good. Finer closing times need a new form of ID. Neither was built.

**A later trial, not shipped.** Of three settings, only the one with no time to publish passed, and that brings PG10 back.

## Beside restarts
[The promise check](../results/promises.md#the-final-run-at-12-members) broke P56 in a second way, with 12 members and blocks of 30 s. One Go `Register` took 158 s, while every member restarted in turn three times in 70 s.
Two TypeScript claims of the same second, with the same closing time, took 95 s. No test shows this way, and no fix was tried.

The likely cause was read from the times, and not traced. Members keep claims only in memory, and `client.sender` sends one again only a block after a server took it.
This claim was first sent at about the second at which a height began. So each copy came just too late for one block, and a restart of all the members wiped it before the next.
