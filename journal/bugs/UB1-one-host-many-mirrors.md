# UB1: One paused mirror failed reads at others behind its host

**State:** fixed. **Found by:** a tester. **Test:** `TestASilentMirrorHoldsNoReadAtOthersBehindItsHost`

**How it showed.** Three mirrors stood behind one nginx, with a path each, and each was paused in turn for 10 s. Of a Go client's 2,387 reads, at 50 a second, 31 failed and 238 took over 5 s (P35).
With a port for each mirror, none failed, and the slowest took 0.76 s. No answer was wrong. The TypeScript client, which was tried at three reads a second, was not affected.

**Cause.** The client kept its connections by scheme and host, with at most four for reads at each. The requests that hung at the paused mirror took all four, so those to the good mirrors queued behind them.

**Fix** (`client.origin`). A server's path is part of its name, so each mirror has its own connections.

**Cost.** Mirrors behind one host take as many handshakes as mirrors on several. No format changed.

**What was run.** The test fails without the fix, and passes with it. The tester's script was played again on real processes, and no read failed or took over 5 s.

A second tester played the script again behind a real nginx. None of 6,108 calls through one host failed, and the slowest took 0.76 s.
