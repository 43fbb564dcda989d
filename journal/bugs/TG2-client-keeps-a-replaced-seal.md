# TG2: After a resume, clients gave rounds whose bytes no server gave

**State:** fixed in part. **Found by:** a tester. **Test:** `TestNoRoundIsBuiltFromASealThatAResumeHasReplaced`, `js/test/resume.test.js`, `TestAResumeThatMakesNoRoundLateChangesNoBytesEither` (expected to fail)

**How it showed.** The members lost a block and were resumed. One mirror had kept it, and waiting clients had read its seal ahead. The new block pinned other certificates.
Go gave a whole block of rounds with the replaced ones, and TypeScript one round. The values were the same.

**Cause.** A feed brings only a round's opening, and the clients took the rest from whatever seal they held.

**Fix.** They ask the copy's mirror again if the next block's seal refutes the one that they hold. Without a next seal, they do so if theirs is over 3 s old and its first round comes over 3 s late.

**Cost.** One request, which may need a handshake, before the first round after such a halt.

**What is left.** If the resume makes no round 3 s late, a client can give the replaced certificate until it reads the next seal. So can one whose copy comes from a mirror that still serves the old seal.

**Failed attempt.** Asking again whenever the next seal is missing closes the first case. But healthy clients then make requests in the middle of a stream, and on leases.
Reading a third seal ahead, or ending each request with its block, broke the tests' limits on requests too.

Another attempt asked again only if a server had refused the next seal. That passes the test, whose client starts at the block in doubt. But a client that is already following reads that seal
as the second of two, and asks for no third. So the rule would have silenced the test and left the usual case, and it was dropped.
