# US3: A bonus game's bets and system bets got no class

**State:** fixed. **Found by:** a tester. **Tests:** `TestSystemBetsStakesAndBonusBallsWinWhatTheVectorsSay`, `cmd/tallyglass/testdata/guide_lotto.txt`

**How it showed.** A 6/49 with a bonus ball could only be written as `7 of 49`, and all 5,000 bets were then `unread`. So was every bet of 12 numbers. A stake, or a ticket of two lines, was queried row by row.

**Cause.** A plan said what was drawn, and a bet had to have exactly as many numbers.

**Fix.** A plan has [a lotto's rules](../bonus-balls.md).
