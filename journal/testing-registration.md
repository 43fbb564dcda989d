# Testing registration

The stamps had two fault scenarios of their own, and were broken by faults that those never played. Organisers now work through every scenario and every schedule of the simulation,
and the checker counts the blocks that pass a plan over. That found two faults in mirrors, and made a schedule about a tenth slower.

[The results](results/draws.md) have the figures.

## In every scenario, or in a few

A power cut lost stamps, although `power-cut` had run for as long as there were stamps. It read only rounds. A confirmed plan is promised to survive all that a round survives,
so the test is now the same: the final reading of every round from every server also asks for every plan. That takes no more of the clock, and a new scenario gets it unasked.

## How to say "never pauses for longer than agreement"

| rule | why not, or why |
| --- | --- |
| A limit in seconds on each wait | It must allow for the worst height, which is over four minutes, and would then miss a plan that loses three blocks. |
| Every block that is agreed holds every waiting plan | A power cut empties the pools, and a backlog's blocks come faster than a client sends again. Both are by design. |
| **While a script says so, no block may skip a plan** | It does not depend on how long a height takes. Each fault ends the duty by itself, so a script cannot forget to. |

A stretch that is too short for a whole block tests nothing. So each result gives the number of plans that were judged in each stretch.

## Faults at 120 members

A scenario can kill only the members on its own machine, and 120 members on one machine miss limits for want of cores. A program on each host that took orders would have been one more thing to trust and keep.
`lab/scripts/strike.sh` needs no channel: each host plays one timetable by the clock, and finds the steps of a height on its own members' disks. The price is that hosts can strike a second or two apart, and that the time for coming back is fixed beforehand.

## Failures

- **A mirror handed claims to members that were dead.** It chose two upstreams without regard to whether they answered, so with f down a plan could miss a block that was agreed on time.
  This was seen by reading, while we asked what `draws-silent` could demand. Its first run, with random victims, had passed. A mirror now chooses among the upstreams that gave one of the last three rounds,
  and the scenario's victims are a mirror's first upstreams.
- **An emptied mirror went back by a round.** In one of two runs of `draws-wipes`, seven readers were given a latest round that was older than one they had had. A mirror counted as caught up if it was within 3 s of the schedule,
  and one that is emptied and restarted gets that far in less time. It must now also hold the round that was due when it started. No scenario of `chaos` had restarted a mirror.
- **`draws` failed once, with one plan of 31 confirmed after the third block had begun.** Six networks shared four cores, where CI gives each two. The height before took 16 s of its block's 22.5, and the mirrors logged that agreement was overdue.
  No block had skipped a plan. Nothing was changed, and it passed with two cores. The limit stays, so that scenario fails if agreement takes three quarters of a block.
- **We expected every server to give the same bytes for a stamp.** The simulation refuted that in most of its first 200 schedules. A stamp ends with the next block's certificate, and each server holds the one that it collected.
  Nothing promises more, so the checker compares the claim, the round and the result.

## Controls

The simulation finds each flaw in `lab/sim/testdata/draws-*`. Three more were put into the product and tried on real processes.

| flaw | scenario | result |
| --- | --- | --- |
| A mirror hands claims to any upstream. | `draws-silent` | A block skipped one plan of 15. That rests on chance, so the mirror has a test of its own for it. |
| Listed organisers are not served first. | `draws-censors` | It failed: more than eight blocks skipped 26 plans of 40, and some were never confirmed. |
| Claims are not kept in `pending/`. | `wipe-all` | **It passed,** probably because its last step fetches what is missing from a mirror. The simulation failed in 3 of 600 schedules, which is too rare to search for in CI. |

## The attacks on the stamps

[Another entry](attacking-the-registry.md#the-attacks-on-version-2s-stamps) says why each is gone. This is what shows it.

| attack | now | shown by |
| --- | --- | --- |
| The organiser knows the numbers while tickets are on sale. | It fails. | Every run holds each draw's round against its closing time, and against the rounds that were out when its plan was sent. |
| Notes fill the keys disk. | There are no notes. | `pending/` holds the claims of only the blocks that it holds anyway. No run filled a disk with claims. |
| A power cut loses confirmed stamps. | It fails. | `draws-crashes`, `power-cut`, and two real cuts at 120 members |
| A handover ends stamping. | It fails. | `draws`, and the four `handover-` scenarios |
| Colluders end stamps for ever, by hiding notes or by renewing again and again. | Nothing is copied at a handover, and there is no waiting out. | |
| Colluders deny each stamp with a trickle of messages. | It fails. They can only delay a plan by the blocks that they make. | `draws-censors` |
| Retries spend the day's quota. | There is no quota. | Every organiser sends its claim again each block. |
| One link turns two draws green. | It fails. | "gives a cheating organiser one result for one ID or link", in `web/test` |
| A collision of 64 bits hides a stamp. | There is no index of short hashes. | |
