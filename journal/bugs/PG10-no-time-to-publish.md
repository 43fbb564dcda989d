# PG10: The default closing time could be 0 s away

**State:** fixed. **Found by:** a tester. **Tests:** `TestTheSoonestClosingTimeLeavesTimeToPublish`, `js/test/registry.test.js`, `web/test/clock.test.js`

**How it showed.** An honest raffle was amber for visitors, while its organiser saw only "Registered".

**The cause.** With a short lookahead, the next whole minute was taken, however near.

**The fix.** It is at least three blocks and 15 s away. An organiser whose plan still comes late is told so.

**The cost.** On such a chain, a draw may come a minute later.
