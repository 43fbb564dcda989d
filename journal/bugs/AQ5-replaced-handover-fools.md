# AQ5: A handover that a resume replaced fools an empty member

**State:** fixed. **Found by:** a review. **Test:** `TestAResumeUndoesNoHandover`

**Closed.** With [notices](../final-handovers.md), the block that replaces a handover's names the same committee, so there is nothing to be fooled by. The test plays a real resume, and then starts an empty member that holds only the replaced handover. What follows is the story until then.

**How it showed.** In a test, six prompt peers showed no handover, and one showed a certified one. The empty member took it. The test plays no `resume`, but gives the answers that would follow one.
A mirror did the same.

By reading, the stricter `resume` does not rule this out. Colluders keep their own signatures back, so that they alone hold the certificate, and the honest signers then lose their records.
No honest server has the handover ([F4](F4-resume-ignores-the-lineage.md)), and no reader has a seal that names its block ([AX3](AX3-resume-trusts-a-cut-off-mirror.md)), so every check passes.

**Cause.** A resume can have a second block certified at one height ([X7](X7-lost-handover-returns.md)), and the first certificate stays valid. A source that shows no handover counts as one that is behind.

**Fix** (`internal/fetch/replaced.go`). A hearing of lineages now also asks each source that has answered for its newest seal.
A later seal without the handover contradicts it, but a thief of retired keys can show just such a seal against a true one. What tells them apart is the next committee:
the old one retires only once that has certified a block, and that of a replaced handover never has.

- If a seal shows that the new committee has taken office, the handover is taken, as before.
- Otherwise, if a valid seal contradicts it and more than f of a member's peers show such seals, one of them is honest. The member leaves the handover out, and goes on.
- If fewer do, or the server is a mirror or `restore`, whose sources may all lie but one, nothing shows which is true. It stores nothing, and ends with an error that names both sources.
- The newest valid seal is also checked on the server's own chain, which then refuses any handover that it contradicts. So a colluder gains nothing by waiting until the hearing is over.
- A member holds such a hearing before any valid handover that it is given, whether or not its blocks have run out (`fetch.Fetcher.HearBeforeHandovers`).
- The newest seal names only the first epoch of the newest block, and a handover is in the last. So a source that may hold another block at the handover's height is also asked for that block's last header, which then counts like a seal.
  A member gives it in a call for a block, and a server with the whole block. At a member, such headers count only if more than f peers show them, and never end it ([UG1](UG1-replaced-plain-block-denies-a-handover.md)).

**Cost.** A call for a block now has an answer. A source that hangs on that question adds a second at a handover. A hearing takes one more call to each peer, and two more requests to each server. A source that answers for its lineage and then hangs adds a second.
Whoever holds a replaced handover keeps an empty mirror that lists it from starting, until the operator leaves it out, as a thief does in [J9](J9-empty-mirror-first-lineage.md).
The same goes for a member if the true chain has since had a handover of its own. The load of these calls was not measured at 120 members.

**What no server can do.** An honest source must show, within its second, the block that replaced the handover's, or a later seal. While that block is unsealed, a member takes the replaced handover unless more than f honest peers show the block in time, which is the price of the fix of UG1.
Before that block is certified, take two worlds.
In one, the members have lost their records and will resume. In the other, the source that shows the handover is honest, and only the first to hold it. The server receives the same bytes in both, since a resume leaves no certificate.
It must take the handover in the second world, or the new committee's members would never get their seats, and the members could certify a second block at that height ([F4](F4-resume-ignores-the-lineage.md)).
So it takes it in the first, which the last test shows. Honest sources that are down or slow look the same, as in [J9](J9-empty-mirror-first-lineage.md).
And if the hidden committee has certified a block too, the chain has forked over several heights, which is [M1](M1-old-disk-fork.md).

**Run.** All but the last test fail without the fix. No resume was played on real processes for it.
A reviewer saw each of the new tests fail with the fix removed, and found [UG1](UG1-replaced-plain-block-denies-a-handover.md) on real members, with old folders in place of a resume.

A tester had copies of five real members certify such a handover. An empty member beside five honest peers and its holder left it out in five runs of five.
Before members with blocks in hand held a hearing, one that was restarted took it in two runs of two, once with the honest peers 50 ms away. The one that was watched served no more rounds once its blocks had run out, and a restart did not cure it.
Strangers can also use up what a peer may send in calls, so that too few seals come in time. With uplinks set to 15 Mbit/s, that ended the empty member in two runs of three, with nothing stored.
