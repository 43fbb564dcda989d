# CM2: One mirror that was behind hid a slow clock from draw commit

**State:** fixed. **Found by:** a tester. **Test:** `cmd/tallyglass/testdata/draw_commit.txt`

**How it showed.** A tester suspected it, and a test confirmed it. The clock was 15 s slow, and the mirror that was asked first gave the round that fitted that clock.
`draw commit --in 10s` then chose a round that the other mirror had passed, with no warning. A closing time is chosen by the same time.

**Cause.** The command checked its clock with `Latest`, which stops at the first round that is current by that very clock.

**Fix.** It also asks each mirror alone, and goes by the newest round that any proves. A round counts only from a lineage with the newest known committee, so retired keys cannot put a draw off.

**Cost.** With several mirrors, a plan takes a few more requests to each, and up to 5 s longer if one is silent.

**What it leaves.** If every mirror that answers is as far behind as the clock, the command sees just what it would have seen at that earlier time, so no program can tell. [Security](../../docs/SECURITY.md#limits-that-a-user-should-know) says so.

**What was run.** The test fails without the fix, and passes with it. No forged round was played.

A second tester named a mirror that was behind and a silent one, with a right clock only, and the plan still got its full time, after a wait of under 6 s.
