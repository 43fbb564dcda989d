# UP6: On a small beacon, registering can take over five blocks

**State:** open. **Found by:** a tester. **Test:** `TestTheSoonestDrawCanBeStampedWithinFiveShortBlocks`, expected to fail

**How it shows.** With four healthy members and blocks of 20 s, `draw commit` took 109 s when it began 2 s into a minute, and 50 s when it began 50 s into one. P56 allows 100 s.

**Cause.** `draw.Soonest` leaves three blocks for registering, and then rounds up, since an ID's closing time is a whole minute. No block takes the claim until a lookahead before that time.
With blocks of a minute, as among 120 members, the rounding fits.

**What was weighed.** Leaving fewer blocks would let a slow block make the plan late, which its checkers show for good. Finer closing times need a new form of ID. Neither was built.

**A later trial, not shipped.** Of three settings, only the one with no time to publish passed, and that brings PG10 back.
