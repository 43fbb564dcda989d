# YD1: After a resume, a client on leases gave a backlog's rounds with the replaced certificate

**State:** fixed. **Found by:** a tester. **Test:** `TestAClientOnLeasesGivesNoReplacedSealAfterAHalt`

**How it showed.** A real resume made a block's first round 5 s late. All four Go watchers on leases gave the next two rounds with the old certificate, in two runs of two (P2). The values were right.

**Cause.** YC1's fix spared every leased copy the second read of a seal, since a lease asks again by datagram. But it asks only once, a round before the block, and the resume came later.
The backlog's newest copies are not late, and were built before the late one had the seal read again.

**Fix.** Until a seal has been used, a leased copy counts as late if its block's first round is, and the seal is then read again.
The test fails without that. Three reruns of the tester's script gave no wrong bytes, but prove nothing, since their resumes happened to pin the same certificates.

**What failed first.** We spared only the copy of a block's first round. That needs the mirror's word that the seal is the newest, which a lease has only from its last renewal. The test still failed in 42 runs of 150, and now does in none.

**A twin, found by CI.** Asking again could take the very turn in which a client would have asked for the next seal, so that a halt just then left it needing HTTP. `TestADatagramConfirmsNothing` failed in 29 runs of 100.
A client now asks for the next seal one round sooner.

**Cost.** One request, if a client on leases lacks the next seal, and first uses a block over 3 s after it began. TypeScript has no leases.
