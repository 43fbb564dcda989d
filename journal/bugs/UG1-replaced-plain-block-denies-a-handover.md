# UG1: The holder of a replaced plain block ends servers at a true handover

**State:** fixed. **Found by:** a review. **Test:** `TestAPlainBlockThatAResumeReplacedEndsNoMirror`

**Closed.** With [notices](../final-handovers.md), a plain block can be replaced only by one that does not hand over either. The test replaces one with a notice by a real resume, and has an empty mirror list the old block's holder. What follows is the story until then.

**How it showed.** One of four real members alone kept a certified plain block. The other three agreed on that height again, with a handover.
Two of them exited with "prove different histories", in three runs of three. In one run, a member exited 13 times in 30 s, and agreement stopped until the holder was taken away (P16, P24). No wrong value was seen.
No `resume` was played: the three were put back on their folders of the height before. A proxy held the holder's first answers for 0.9 s.

**Cause.** The second fix of [AQ5](AQ5-replaced-handover-fools.md), commit `2f992c9d`, let the last header of an unsealed block count like a seal. But a resume can replace a plain block with a handover just as well as the reverse.
The old header stays valid, so its one holder could deny the true handover. If no peer had shown that handover in the hearing, the header instead made the member's chain refuse it until a restart.

**Fix** (`internal/fetch/replaced.go`). At a member, last headers count only if more than f peers show them. With fewer, they neither end it nor bind its chain. A seal counts as before.

**Cost.** A member takes a replaced handover whose new block is still unsealed, if no more than f honest peers show that block in time. It did so before `2f992c9d` too.

**What stays.** A mirror that lists the holder ends, if it hears of the handover before a seal shows that the new committee has taken office. By reading, so does `restore`.
Their sources may all lie but one, so they cannot count them. They receive the same bytes as in AQ5, where the handover is the replaced one: one source shows a certified handover, and another a certified plain block of that height.
Taking the handover would give a false lineage there, which is worse than ending.

**Run.** Both cases of the member's test fail without the fix. With the half of the fix that keeps a member from ending, the reviewer's real members did not exit, in two runs of two. The other half was not run on real processes.

A second reviewer played the case once on four real members with the whole fix, and none exited. That reviewer found two ways round it, [UM1](UM1-last-header-in-a-seal.md) and [UM2](UM2-handover-counted-against-itself.md). By reading, if a
block has only one epoch, its last header is also a seal's, so its holder can still end a member.
