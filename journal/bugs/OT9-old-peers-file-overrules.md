# OT9: An old list of peers overrules a learned address for ever

**State:** open. **Found by:** a tester. **Test:** `TestAnOldPeersFileDoesNotOverruleALearnedAddress`

**How it shows.** A peer moves, the operator refreshes `peers.json`, and the peer moves again. The first file is then restored. That member goes on calling the dead address, and has one witness fewer (P96). A fresh `peers.json` cures it.

**Cause.** `addresses.Book.Learned` takes any change of a line for the operator's ruling, and the peer's unchanged record is not considered again.

**What is left to try.** Consider the record again when the listed address does not answer with the seat's key. That must not undo an operator's private address during a short outage, or spend the probes that a true move needs. Nothing was built.
