# TG2: After a resume, clients gave rounds whose bytes no server gave

**State:** fixed in part. **Found by:** a tester. **Test:** `TestNoRoundIsBuiltFromASealThatAResumeHasReplaced`, `js/test/resume.test.js`, `TestAResumeThatMakesNoRoundLateChangesNoBytesEither`, `TestAClientThatIsFollowingGivesNoReplacedSeal`, `TestAMirrorThatHidesAResumeChangesNoBytes`, `TestAMirrorThatFeignsAStallDelaysNoRound`, `js/test/streams.test.js`; `TestAResumeThatEveryMirrorHasMissedChangesNoBytes` is expected to fail

**How it showed.** The members lost a block and were resumed. One mirror had kept it, and waiting clients had read its seal ahead. The new block pinned other certificates.
Go gave a whole block of rounds with the replaced ones, and TypeScript one round. The values were the same.

**Cause.** A feed brings only a round's opening, and the clients took the rest from whatever seal they held.

**Fix.** They ask the copy's mirror again if the next block's seal refutes the one that they hold. Without a next seal, they do so if theirs is over 3 s old and its first round comes over 3 s late.

A resume need make no round late, but it can replace only the newest seal. A stream's head and a lease's status name that height, and a refusal of the next seal shows it too. Clients doubt such a seal until they have the next.
Their streams stop short of its block, and then ask for the next seal before each round. They also read it again for its first round, and for any that is late.
On leases, a first round that is on time needs no request ([YC1](YC1-leases-need-http-for-each-block.md)).

A review found that this trusted one mirror's word both ways. A mirror that gave the replaced seal, and named a later height, had a good mirror's rounds built from it for a whole block.
One that feigned a stall made each block's first round wait for a request. So before a stream runs into a block whose seal another mirror has given, it asks its own for the next seal.
And a mirror's copies are held up by another's word only if it did not give the seal itself.

**Cost.** One request, which may need a handshake, before the first round after such a halt. While the rounds of the newest sealed block come out, as when agreement has stalled for a whole lookahead,
each stream makes two requests a round, as in a halt. A healthy beacon's clients read each seal up to a block sooner, if they have several mirrors.

**What is left.** A client gives the replaced certificate until one of its mirrors has shown it the new seal or the next. If all have missed the resume, it sees just what it would see without one, so no fix is possible.
Otherwise that takes until the next block is sealed, and a round more. Rounds that were given before a resume keep their old certificate in any case.
A new stream's first request waits for no further seal, so a lying mirror can still spoil its three rounds.

**Failed attempt.** Asking again whenever the next seal is missing closes the first case. But healthy clients then make requests in the middle of a stream, and on leases.
Reading a third seal ahead, or ending each request with its block, broke the tests' limits on requests too.

Another attempt asked again only if a server had refused the next seal. That passes the test, whose client starts at the block in doubt. But a client that is already following reads that seal
as the second of two, and asks for no third. So the rule would have silenced the test and left the usual case, and it is kept only beside the heads.
