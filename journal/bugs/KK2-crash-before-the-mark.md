# KK2: One crash made a fooled member erase its keys

**State:** fixed. **Found by:** a tester. **Test:** `TestDoubtedKeysAreErasedOnlyOnceEnoughPeersShowTheirRemoval`

**How it showed.** On real processes, a member started on an old folder while its honest peers were out of reach, and a thief of retired keys showed it a fork that replaced its keys.
It was killed just after it had stored that lineage. After the restart it erased the keys of its true seat, in four runs of four (P19).

**Cause.** The mark `keep-keys` of [AQ3](AQ3-forged-removal-erases-keys.md) was written after the handover. After a restart the handover was no longer new, so nothing wrote the mark.

**Fix** (`member.Services.awaitsWitnesses`). That mark is gone. Keys wait whenever the member has the mark `unconfirmed`, whichever came first, and a hearing that too few have answered writes that mark before it stores anything.
What lifts the wait is the word of witnesses ([KK1](KK1-stale-list-keeps-keys.md)), which is noted only after it was given. So a write that is lost keeps the keys.

**Cost.** A member whose doubt began only after a true handover now asks for witnesses too.

**What was run.** The test holds what such a crash leaves on the disk, and passes.

A second tester killed a real member just after it had stored a forged removal, beside two thieves, and it kept its keys after the restart.
