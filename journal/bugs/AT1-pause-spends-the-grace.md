# AT1: A busy caller let retired keys fool the TypeScript client

**State:** fixed. **Found by:** a tester. **Test:** `does not count the time for which its caller keeps the thread as an honest server's silence`

**How it showed.** A program called `get`, and then kept the thread for a second. One mirror held a retired committee's keys, and the honest one was 100 ms away. The forged round came back 16 times in 16, and never without the pause.

**The cause.** The 0.8 s that [T10](T10-lineages-compared-too-seldom.md) gives each server ran on a plain timer. It had passed before the requests were even sent.

**The fix.** That time, and the 5 s of every request, are counted in steps of 100 ms, so a pause of any length uses up one step.

**The cost.** A busy program gives silent servers longer. A hidden page keeps the plain timer, since a browser would stretch each step to a second.

The test fails without the fix. The tester's script, which serves the vectors' forged documents over real sockets, passes with pauses of 1 s and of 6 s.

A second tester found the same flaw in Go ([B1](B1-pause-spends-the-wait.md)).
