# YD1: After a resume, a client on leases gave a backlog's rounds with the replaced certificate

**State:** fixed. **Found by:** a tester. **Test:** `TestAClientOnLeasesGivesNoReplacedSealAfterAHalt`

**How it showed.** A real resume made a block's first round 5 s late. All four Go watchers on leases gave the next two rounds with the old certificate, in two runs of two (P2). The values were right.

**Cause.** YC1's fix spared every leased copy the second read of a seal, since a lease asks again by datagram. But it asks only once, a round before the block, and the resume came later.
The backlog's newest copies are not late, and were built before the late one had the seal read again.

**Fix.** Only the copy of a block's first round is spared. If that is late, the seal is read again as before.
The test fails without that. Three reruns of the tester's script gave no wrong bytes, but prove nothing, since their resumes happened to pin the same certificates.

**Cost.** One request, if the first copy that a client uses of the newest block is not of its first round. TypeScript has no leases.
