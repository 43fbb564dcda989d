# OT9: An old list of peers overruled a learned address for ever

**State:** fixed. **Found by:** a tester. **Test:** `TestAnOldPeersFileDoesNotOverruleALearnedAddress`, `TestALineThatChangedWhileTheMemberWasDownIsTriedToo`, `TestNoOutageUndoesALineThatHasAnswered`, `TestAnOverruledAddressComesBackOnlyByAHearing`

**How it showed.** A peer moved, the operator refreshed `peers.json`, and the peer moved again. The first file was then restored. That member went on calling the dead address, and had one witness fewer (P96).

**Cause.** Any change of a line counted as the operator's ruling, and the peer's unchanged record was never considered again. After a restart that record was dropped as outdated, which also undid the fix of [NR6](NR6-deleted-line.md).

**Fix.** A changed line still wins at once, but is on trial until the seat's key has answered there. The book then notes that, so no outage undoes a private address.
If the seat twice answers only at its learned address, 30 s apart, that is adopted again like any move, by a hearing. A thief of the keys gains nothing, since it could always sign a new address.

**Cost.** The book has one more field, which older releases ignore. An operator who lists an address over 30 s before it works loses that edit, and the log says so.

**Replayed** on six real members: the address was back 35 s after the old file was.
