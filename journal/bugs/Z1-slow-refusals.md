# Z1: Mirrors that refused slowly hid a good one after a halt

**State:** fixed. **Found by:** a tester. **Test:** `TestSlowRefusalsHideNoMirrorThatHasRecovered`

**How it showed.** All members died, so the one good mirror of 40 refused streams. The other 39 took 1.8 s over each refusal. After the halt, real clients had their next round
up to 21 s (Go) and 17 s (TypeScript) after the good mirror (P32, P42). With seven such mirrors it was 3.1 s.

**Cause.** The fix of [G8](G8-two-streams.md) suspends the search while all mirrors refuse within 2 s, to spare mirrors that restart together. The client then made three attempts at a time, and needed over 20 s to go through its list.

**The fix.** While a round is overdue, a mirror that is not full is dialled again after at most 3.5 s. `follow.json` has changed with both machines.

**The cost.** While all mirrors refuse, a client with a long list dials each of them every 3.5 s.

**Run.** The test failed with up to 14 s, and passes. In the same run on real programs, the longest waits were then 2.6 s and 4.1 s.
