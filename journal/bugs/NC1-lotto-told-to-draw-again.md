# NC1: An honest lotto was told to draw again

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/lotto.test.js`

**How it showed.** Its organiser saw "This draw had closed before it was made" after registering the bets.

**The cause.** The check for a slow clock also judged announced lottos, whose bets are meant to come after the closing time.

**The fix.** It passes over them.

**The cost.** None.
