# UD2b: An announced lotto took bets while its sales were open

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/keeping.test.js`, `cmd/tallyglass/testdata/draw_register.txt`

**How it showed.** An organiser loaded the bets so far into the form that had announced the ID, and they were bound for good.

**Cause.** Only "Load its bets" looked at the closing time. The form refused an announced ID only if it had no bets.

**Fix.** The form refuses every ID that the browser has announced, in any tab. `draw commit --draw --bets` had the same fault, and now refuses until the closing time.

**Cost.** A lotto that sells out early must wait. Without `--draw`, or in another browser, nothing shows that an ID was announced.
