# KB28: A resume can undo a handover during the upgrade from a16f3d4

**State:** open. **Found by:** a review. **Test:** `TestNoResumeUndoesAHandoverThatHadNoNotice`, in `internal/member`

**How it shows.** The one height that is open when a chain leaves a16f3d4 may carry a change out with no notice. A resume there can replace that block, and its handover can then fool an empty member (P74). It has not been shown on real processes.

**The test** starts four whole members on a fake clock from the folders that a release without notices stored, less their signing records and their votes. `resume`'s own checks then let three of them resume at the height that was open, and they certify a new block there.
That is the half of the bug which a fix can change, since nobody sees the colluders' handover. The two lineages that follow are shown only by the model (`TestEachRuleForNoticesAndResumesIsNeeded`).
The test turns red if the members first agree on some blocks with this release. It also does with a throwaway form of the third option below.

`resume` already refuses if any server or reader that it asks holds that handover. What is left is a handover that only colluders hold, so the command would have to know the height of the upgrade.
No block says which release made it. These options were read, and not built.

| refuse a resume | verdict |
| --- | --- |
| while a request is waiting | A colluding maker can put its own renewal into a block without handing it in. |
| until a switch of protocol has been decided | That does prove a later release. But a chain from a16f3d4 decides none (`upgrade.Tracker.keepsWayBack`), so it would never have a safe resume again. |
| at a height that the member noted at its upgrade | A member that needs a resume has lost a disk, and may have lost the note. bd7d54a wrote none. |
| at a height that the peers have noted | It is left to try, and needs a new field in heartbeats. |

**Going back.** Four real members were stopped while each held a notice, and started with a16f3d4, once. None of them voted, and the beacon halted when its sealed rounds ran out.
Started with this release again, they carried the change out and caught up.

A new disk format would refuse a16f3d4 with a clear message, and the beacon would halt just the same. It would also refuse bd7d54a, which checks the same stamp and can read notices. So the format stays.
