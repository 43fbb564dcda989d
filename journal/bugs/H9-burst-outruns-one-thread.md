# H9: A burst of 1,000 reads outruns the TypeScript client's one thread

**State:** open. **Found by:** a tester. **Test:** `a burst of 1,000 reads takes at most 5 s, though each check keeps the thread`

**How it showed.** A program asked for 1,000 rounds at once, from good mirrors. None failed, but the last came after about 7 s. P44 allows a read 5 s, and sets no limit on how many are made at once.

**The cause.** The thread is busy all the time. In a profile with real sockets and real proofs, it was idle for 2% of the burst. The rounds' pairings and points took 51%, and certificates and seals 7%.
Most of the rest went on some 1,400 requests. Each round is checked once, so nothing is repeated that could be left out.

**What was tried.** The openings that arrive together were checked in one equation, under random weights of 128 bits, with every point still tested for its group. If that failed, each was checked by itself.
On busy cores, where the burst took 15.2 and 14.9 s, it then took 6.5 and 6.3 s. At that ratio a quiet machine would manage 1,000 in about 3 s, which was not measured.

**Why it was not kept.** It moves the limit, and does not remove it. Every read costs the thread a request and the test of two points, so for any client there is a burst that takes over 5 s.
Only refusing reads could prevent that, and P44 forbids it too. The attempt also gave the check of a round a second way to succeed, and one forged answer would undo the gain for its whole batch.

**What holds.** With checks of 6 ms, a burst of 500 keeps the promise, and no read of 1,000 fails. That is over a minute's worth of one client's share of the full load.
Both tests use simulated time, in which each check keeps the thread for those 6 ms. The second is expected to fail.
