# YC1: A client on leases needed HTTP for each block's first round

**State:** fixed. **Found by:** a tester. **Test:** `TestAClientOnLeasesMakesNoRequestThoughTheLookaheadIsShort`, `TestAClientOnLeasesGivesNoReplacedSealThoughNoRoundIsLate`

**How it showed.** On a healthy chain whose lookahead is about two blocks or less, Go clients on leases read each seal again from every mirror, just as its first round was due.
With the mirrors' HTTP down and their datagrams flowing, they had no round for 23 to 40 s.

**Cause.** The fix of [TG2](TG2-client-keeps-a-replaced-seal.md) reads the newest seal again for its first round. On such a chain every seal is the newest then, and a copy counted as false if that read failed.

**Fix.** A lease's copy that is on time waits for no such read. If a block is about to begin and the client lacks the next seal, its two best leases ask for the block's seal again by datagram.
Only if that differs is it read by HTTP, from the copy's mirror.

**Cost.** Up to two more seals a block by datagram. If both are lost, or both mirrors have missed a resume, the block's rounds keep the replaced certificate until the next seal comes.

**Run.** In the tester's script, ten watchers made no request in 42 s, against 60 to 90. With HTTP down for 30 s, their worst lag was 0.07 s.
