# PM1: A signer that cannot keep up signs every unlisted slip too late

**State:** open. **Found by:** a load test. **Test:** `TestASlowSignerSpendsItsTimeOnSlipsThatAreStillWanted`, expected to fail; `TestAQuickSignerSignsTheWholeQuotaInTime`; `TestASlowSignerSignsListedSlipsInTime`

**How it shows.** With [1,200 unlisted offices](../pushed-until-it-broke.md#tickets), and a third of a core for each member, 31,392 of 31,732 slips missed their round. The quota is 480 a round.
Offices refused their sales with a clear error, and no round was harmed. It is not [KB23](KB23-flood-fills-every-block.md), where the places are used and others have them. Here nobody gets them.

**Cause.** The quota counts slips, and nothing fits it to the signer's time. An office cuts its slip 7 s before the round and waits 2 s, and a sponsor waits 3 s.
But `Book.checkSecret` refuses only from 2 s before the round, so a signer goes on for 5 s. It takes each sponsor's oldest message first.
So whatever it cannot sign in one round goes before the next round's slips. Soon all its time goes on signatures that nobody waits for.

The test gives one real signer the quota of 119 sponsors, and one listed slip a round, on a fake clock. These were signed within an office's 2 s:

| a signature takes | unlisted, of 476, in rounds 1 to 6 | listed, of 6 |
| --- | --- | --- |
| 3 ms | 476 in each | 6 |
| 5 ms | 323, 171, 20, 0, 0, 0 | 6 |
| 5 ms, with step 1 below | 323 in each | 6 |

The edge is at 3.4 ms on the wall, since the peak leaves 1.625 s of each round. The arithmetic takes 0.56 ms on a free core.
In the load test a member got 369 ms of CPU a round, on full cores. From 39 ms with no slips and 157 with 120, the quota needs about 510.
That fits this cause, but the run recorded no queues. Mirrors also ask a second sponsor after 0.7 s, which takes a place and more messages, and the test leaves that out.

**Listed offices do not suffer from this.** Signers take their slips first, so one waits only for the peak and a message or two. They have their own places at mirrors and sponsors too.
They do share the crowded cores, and the load test had none. By reading, their own queue has the same flaw, if listed slips alone outrun a signer.

**What is left to try.**
1. Pass over an unlisted slip whose round is due within 5 s, when its office has given up. Three lines in `Service.answer` turned the test. They were not shipped, nor run under load.
   Taking the farthest round first would not tie members to an office's timing, but a stranger could then always go first.
2. Have all signers take a round's unlisted slips in one order, such as by a hash. A postmark needs 81 of the 120, so signers that each choose another half would still make none.

**Wrong guesses.** The sponsors' accounts seemed a likely cause. The test has real ones, and a signer's one goroutine cannot spend the whole core that they earn together.
We also first read the load as 790 slips a second. An office cuts at most one a round, so it was at most 600, and the count cannot be of the 40 s window alone.
