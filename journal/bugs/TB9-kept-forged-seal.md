# TB9: A client that held a forged seal called true rounds invalid

**State:** fixed. **Found by:** a review. **Test:** `TestAForgedSealThatIsKeptEndsInAConflict`, `js/test/handovers.test.js`

**How it showed.** A tester read it in the code, and tests confirmed it in both languages. A server with a retired quorum's keys gave a forged seal once, and no round that fitted it. Every later read of that block failed as invalid, blamed the honest servers, and reported no conflict.

**Cause.** The seal was kept once it had been verified, but two versions of a block were compared only for an answer that had passed that seal.

**Fix.** If a server's round contradicts the held seal of a block whose committee has a successor, the client fetches that server's seal. If that is proved and has other headers, the client stops with a conflict.
That costs a request and a seal's check for each such answer, and nothing while servers are honest.

**Run.** Each test fails without the fix, and passes with it.

A second tester found that a server without keys could use this to stop a sound client ([AW1](AW1-challenge-gives-a-false-conflict.md)).
