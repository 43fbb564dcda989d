# UF2: A busy Go client called a registered draw pending, without having asked the good mirror

**State:** fixed. **Found by:** a review. **Test:** `TestADrawIsNotPendingIfItsLookUpNeverReachedAServer`

**How it showed.** A reviewer suspected it, and a test confirmed it. One mirror hid a claim, and the good one was a second away. Amid thousands of reads of rounds, `Stamp` gave the liar's old stamp (P55).

**Cause.** This is what [AG1](AG1-request-never-sent.md) left. A look-up ran out of time in the client's own queue for the good mirror, and `Stamp` took that for the mirror's silence.
So did the look-ups that waited behind the first eight ([RD1](RD1-look-ups-crowd-themselves-out.md)), since none of those was answered.

**Fix** (`client/draws.go`). If a look-up was never sent to a mirror that was answering other requests, `Stamp` returns no stamp that is not final. It fails with `ErrUnavailable`.
In TypeScript, a look-up leaves a mirror's line only when that mirror has let a request run out of time (read, not run).

**Cost.** No request or connection is new. An overloaded client gets an error for some draws that really are pending.
A mirror that hangs on look-ups and answers other requests can bring that about, but only for a client with over eight look-ups under way. A silent one cannot.

**What was run.** The test fails without the fix, and also with only its first half. It runs on a fake clock, and the case was not played on real processes.

A second tester played it on real processes, with 300 reads a second, a good mirror a second away and a liar. Of 40 look-ups, the old client called 13 pending. The new one called none pending, and failed 13 as too busy. Beside a mirror
that hangs only on look-ups, 2 of 80 look-ups of a pending draw failed at four a second, where the old client had no failure.
