# UG2: An upgrade of all at once halts if a mirror is newer than the overdue block

**State:** open. **Found by:** `TestAnUpgradeToGuestsHaltsNothing/all_at_once`, once, on crowded cores. **Test:** `TestAnUpgradeGoesOnWithAMirrorThatHasSeenNoBlockDecided`, which is expected to fail

**How it shows.** After an upgrade from `e9cccf82`, no member votes, and each says that its mirrors "have new stores". The mirror has kept its folder.

**Cause.** With no list of [guests](../guests.md), a store must be older than the start of the first block that the member lacks, or its file `followed` must show that it saw a block decided.
In the failed run the members started late. Block 4 was due at 15.5 s past the minute, the mirror's folder was made at 19.7 s, and the mirror was upgraded at 21.0 s.
That it had noted no block in those 1.3 s is inferred, since the folder was not kept.

**A wrong guess:** that a store of `e9cccf82` counts as made at its upgrade, so that any upgrade during a halt would stay halted. It is as old as its files, wherever the system tells their time of birth.

These ran once each, on four real members of `e9cccf82`, after two had been stopped until a block was overdue. Then the mirror and all members restarted.

| the mirror | all restart on | result |
| --- | --- | --- |
| had followed the chain | this release | They voted within a second (`TestAnUpgradeWhileAgreementIsStoppedHaltsNothing`). |
| was set up during the halt | this release | No block came in 40 s. With `any` in each member's file `guests`, 28 came in 8 s. |
| was set up during the halt | `e9cccf82` | No block came in 40 s, so the upgrade is not what halts it. |

**Why the rule stays.** Suppose that the overdue block was made, that all members were then restored, and that the mirror was emptied and filled from them.
Every file, time and answer is then the same, and a vote would give that block's rounds a second value ([WL1](WL1-every-listed-mirror-emptied.md)). Only the operators know which it is.

**By reading,** the same holds for a mirror whose folder is copied during the halt, or whose file system tells no time of birth.
Members that are upgraded in turn need no mirror, since their peers give them leave.

The test that found this is unchanged. It does not wait for its mirror to see a block decided, so it can fail again if its members start seconds late.
