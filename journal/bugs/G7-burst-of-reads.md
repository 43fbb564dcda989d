# G7: A burst of reads fails though every mirror is well

**State:** fixed in part. **Found by:** a tester. **Test:** `TestABurstOf200ReadsSucceeds`, `TestABurstOf1000ReadsSucceeds`, `TestAMirrorsDistanceIsNotTakenForItsLoad`, `TestABurstAtADistantMirrorIsAnswered`, `TestALineThatKeepsGrowingIsBounded`, `TestALineThatGrowsBelowAnEarlierPeakIsBounded`, `TestALineThatShrinksFailsNoReadThoughMoreCome`; `TestABurstAtADistantMirrorIsAnsweredInTime` is expected to fail

**How it showed.** At mirrors 100 ms away, 19 of 200 reads that were made at once failed with "no answer in time", and over 800 of 1,000.

**Cause.** A client opens at most four connections to a mirror, with one request on each, and a request that has queued for 5 s ends.

**Fix.** With the fix for G6, a read that has stalled moves to other mirrors, and that is enough for 200. Of 1,000, half still failed. The limit of four is there to spare a mirror that is slow,
but it also held back a client whose mirror was prompt. So while a mirror's answers take under half a second, a client opens one connection to it for every 16 reads that wait, up to 48 (`client/line.go`).
The way there and back does not count. It is measured as the least time that a socket has taken to open.

A read also failed once it had queued for 30 s, though its line was moving. It now fails only if the line is still growing 30 s after it came. So over HTTP/1.1 a burst of any size is answered, and the line of a program that always reads too fast stays bounded.

Growth is judged against the greatest length of the last 30 to 60 s. A review found that it had been judged against all time since the line was empty, so an old burst excused any shorter line.
In the test, 865 reads then waited, for seven minutes each. The TypeScript client has no such limit: its reads wait for as long as their server answers.

**Cost.** A burst costs up to 47 more handshakes at a mirror in 30 s, and their places until they have been idle that long. Its last read waits for all before it, unless its context ends, or a second burst makes the line grow again over 30 s later.

**What is left.** Thousands of reads at once take over 5 s, and so do hundreds at mirrors that take over half a second beyond the way there. Behind a proxy, only the way to the proxy is known.
Reads that come faster than they are answered for over 30 s fail with `ErrUnavailable`, whose text says that the client had too many requests.
Over HTTP/2, a connection takes as many reads as the proxy allows, and each has 5 s from then. Behind an nginx that passed on six requests a second, a tester's 300 reads all failed, and over HTTP/1.1 none did ([YC2](YC2-burst-fails-over-http2.md)).

**An attempt that was dropped.** Allowing every mirror 2.5 s has a distant mirror's burst answered sooner, and passes the client's tests of overload. But each heavy reader would then make up to 47 handshakes at a mirror
that is slow from overload, which is how [R12](R12-crowd-collapses.md) began. It was not run under real load.

**Run.** The test of 200 fails on 023d439. With real programs, none of 200 reads failed and the slowest took 3.9 s. Of 1,000, 522 failed with only the first fix, as the test of 1,000 does. With both, none of the 1,000 failed, and the slowest took 2.7 s.

A tester added one lying mirror to such a burst, and got a false `ErrNotYet`. That is [AG1](AG1-request-never-sent.md), which is fixed.
