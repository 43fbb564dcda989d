# Stamps: one plan for each draw, through lost disks and handovers

## The problem

[A rigged draw](rigged-draws.md) took 18 s: try plans after the round until a chosen entrant wins. Members can stop that by countersigning a plan before its round,
and only one for each draw. Getting 81 signatures is easy. The hard part is that "only one" must outlast lost disks and a change of members.

## The first design, and what broke it

Each member notes the claim and signs at once. One that loses its notes signs nothing until it has new keys, and every handover copies the notes of 2f + 1 members that have stopped.

- **A lost disk cost a seat.** Keys are renewed about once a year, so lost disks would add up until no quorum could sign.
- **Copying cannot mend that.** A member signs plan A, loses its notes, copies from others who have not seen A yet, and signs B. The model finds this with four members and one loss.
- **"Stopped" was itself a note that could be lost.** A member says that it has stopped, loses its disk, is shown an old lineage, and signs for the old committee again.
- **It stopped too early.** Members stopped when the handover was signed, ten minutes before the new committee's first round. Nobody could have stamped a round in between.
- **A stamp alone is not a verdict.** Names and keys are free, so an organiser can stamp a thousand draws. The checker's user must still say which one was announced.

## Options

| for a lost disk | verdict |
| --- | --- |
| Decide claims in blocks | It takes a minute, where 2 s was wanted, and lets strangers put work into agreement. |
| Sit out until new keys, or for a month | It is simple, but a member that has long been mended still counts as faulty. We keep the month as a last resort (S9). |
| Tokens and a roll, as for blocks | **Chosen.** One more round trip, and 32 bytes in each stamp. A member is back after one poll, in about a second. |

| for a handover | verdict |
| --- | --- |
| Rely on the seats that stay | Two quorums across a handover may share only 3 seats, and all may be faulty. |
| Make the committee part of a draw's identity | A ticket cannot print it, and each handover would give another try. |
| Copy from q that had all stopped at one moment | **Chosen.** It is the same poll as after a lost disk, run twice. Equal pages are not sent. |

**Being early.** The first design had members write down which shares they had released. That record could be lost too, and it put a sync into the path of rounds.
But a share leaves at most one period early by its member's own clock, so the same clock can say that it has not left. Stamps now share no state with the opening of rounds.

**Batches.** A signature and a pairing for each claim would cost every member over 2 ms, or a tenth of a core at 50 stamps a second (calculated). A batch pays once. But then a cheat's claim
could spoil an honest one's batch. So a roll selects claims, and a sponsor drops one only when it is shown a rival that the same organiser has signed. Members sign any selection of what they noted.

**Quotas.** A limit on a sponsor's open notes could be filled for a month by one stranger, with far-off plans. So each day has its own quota, which grows as the day nears.
That is also why a stamp can be had only 31 days ahead. An organiser needs no more, since tickets print the draw and not the plan.

**Only the hash is kept.** Keeping plans would let a look-up show them, but every member would then store and serve strangers' text for years.

## Wrong guesses

- We took made-up notes to harm only the member that copies them. Honest members passed them on, which [stopped all stamps](attacking-stamps.md).
- We took a comparison with one random peer now and then to be enough for the stamps themselves. In `double-stamps`, all honest members lost their disks within three seconds, in waves,
  and afterwards only the mirror had the old stamps. A member now compares with every peer as soon as it is linked, and `restore` brings stamps back from mirrors.
- Colluders who send wrong signatures make a sponsor check all 81 singly, for each roll. At 7 members no test could feel that. A sponsor now hears each liar only once.
- The first model kept tokens and rolls as state, and ran out of 18 GB on four members with a handover. Taking a roll and its signatures as one step loses nothing, and made it fit.

## The slow handover

At 120 members with 39 liars, a stamp at the moment of a handover took 12.7 s. We suspected the newcomers, the mirror, and a crowded machine. But it failed on an idle machine too, and
counting messages showed why. A closing poll must copy each member after a quorum is known to have stopped, and it did so by asking everybody again after each new answer.
Questions that came a moment early were dropped and repeated, and a second poll ran beside the first. Each member got 2,300 questions, and searched n² pairs for each answer.

A closing poll now makes its second pass once, when a quorum has been heard, and any further pass only after a second. Early requests are held, and the second poll waits. That is 250 questions.
The newcomers were not the cause. The mirror was a second one: while members copy, it queues the claim at ever more sponsors, and each then begins a batch and finds the liars for itself.

## Giving way to sealing

Blocks are checked at a low priority, so on a full machine stamps came first, and sealing was late.

| option | verdict |
| --- | --- |
| Run stamps at a still lower priority | Not built. That thread takes a lock that the readers of links need, so shares could wait behind it. |
| Refuse stamps whenever a height has used half of its time | Not built. Faulty proposers can use that time up, and would then stop stamps for minutes. |
| Wait only while the member also has epoch work to do | **Chosen.** On 4 cores the longest gap fell from 11.4 s to 3.4 s, in one run each. |

What has gone stale during the wait is dropped. A sponsor also keeps only three batches open, and waits twice as long before each further roll.

Writing the first test of a restore showed another bug. Copying ended after 256 pages unless they had brought 1,000 stamps, so a little-used chain got back only its newest 256 days.

## What is left open

- A stamp at a handover still took 1.8 and 2.9 s in two runs, with 120 members on 8 cores. In a trial, sponsors refused claims while they copied, and the mirror tried them all again. That took 2.3 s, which is no clear gain.
- Under load, a mirror's second and third sponsors multiply the work. Waiting 2.5 s for the first whenever five claims are under way cut the median from about 2 s to 0.4 s, in one run.
  But then a silent sponsor would hold up those claims for over 2 s. Letting only one claim at a time try other sponsors might give both. [The results](../experiments/stamps/results.md) have the figures.
- A sponsor's batches share the upload budget with the present height's dealings, as equals. Only the processor gives way.
- A cheating organiser can split the honest members between two plans. Then neither gets a stamp, and only that organiser's name is spent.
- A colluding sponsor can keep a stamp to itself, so a look-up misses it. It is still the only one.
- Strangers with many addresses can use up the quotas of the sponsors behind a mirror, for some days. Organisers must then use another mirror.
