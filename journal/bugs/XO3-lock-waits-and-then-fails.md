# XO3: `lock --in` waited for a block, and then refused a time within the lookahead

**State:** fixed. **Found by:** a tester. **Test:** `cmd/tallyglass/testdata/games/lock.txt`, for the message

**How it showed.** With a lookahead of 16 s, `--in 12s` waited 14 s, and said that a lock reaches only 16 s ahead.

**Cause.** [DT15](DT15-lock-within-the-lookahead.md)'s fix compared the time with the lookahead. But the round is due up to two periods and 2 s after that time.

**Fix.** The command allows for that before it waits, and its refusal names the longest `--in`. It costs nothing.
