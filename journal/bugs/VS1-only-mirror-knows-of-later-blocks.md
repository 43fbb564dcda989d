# VS1: Restored members voted though their only mirror knew of later blocks

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorThatKnowsOfALaterBlockHasNotAnswered`

**How it showed.** As in [UO1](UO1-emptied-store-still-vouches.md), but the members listed only the mirror that had lost its store. A round had a second value within 7 s, in three runs of three (P1).

**Cause.** UO1's fix stopped that mirror from vouching, but it still counted as having answered, and then all had. We had seen that case, and wrongly left it to [M1](M1-old-disk-fork.md).

**Fix.** A mirror that has followed a later block than the member knows has not answered.

**Cost.** A mirror that lies so holds a member up no more than a dead one does.

**Replayed** on real processes: the three members abstained.
