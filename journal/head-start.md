# A head start for every share

**Decision.** Members send masked shares 200 ms early, and any t = 2q − n [42] plain shares then open the round. The path of 81 shares runs beside that. It is on by default.
[The protocol page](../docs/PROTOCOL.md#the-head-start) has the rules, and [the entry on secrecy](secrecy-reduction.md#the-head-start) the argument, which nobody outside the project has checked.

## The problem

At 120 members on real machines in five regions, clients had a round after 109 ms at p50 and 130 at p99 (measured at `e9cccf82`). Four fifths of that was the wait for the 81st nearest share.
No design can wait for less than the 40th nearest, since the 39 nearest may collude.

## The options

| option | what it gives | why not |
| --- | --- | --- |
| Let up to 41 members send plain shares early. | About 20 ms, and nothing with 39 dead (measured). | Too little. |
| Shares also as datagrams. | Little at clients (measured). | Distance is the lag, and not loss. |
| A second dealer set with a low threshold, as the mask. | 61/89 ms at p50/p99 (only its timing was imitated). | It costs 2 ms and 8.6 KB a round, and must be agreed, so faulty makers could leave it out. With an unproved R it opens later rounds. |
| **One mask key for each committee, with no vote.** | Nearly the same waits. | Chosen. Members that differ on the key only lose the gain. |

The threshold trades waiting against clocks. These waits are calculated, in ms, as the mean and the worst of five equal regions.

| t | fast clocks that leak | healthy | 13 dead | 39 dead |
| --- | --- | --- | --- | --- |
| 81, as before | 22 | 84/100 | 84/100 | 93/100 |
| 40 | 1 | 44/60 | 45/60 | 65/85 |
| **42** | 3 | 44/60 | 48/60 | 65/85 |
| 44 | 5 | 44/60 | 58/85 | 65/85 |
| 48 | 9 | 44/60 | 65/85 | 71/85 |

## What it gains

Measured with `tallylab bench --watch-members` on four cores of a busy machine, in a build that drops the early shares of odd rounds, so that old and new take turns. Each row is one run.
Times are from the due time to the phase `served`, in ms. Every answer was verified. With so few rounds, a mirror's p99 is its maximum.

| setting | where | old: mean, p50, p99 | new: mean, p50, p99 |
| --- | --- | --- | --- |
| 25 members with imitated distance (`--regions`), 21 and 22 rounds | members | 93.8, 101.9, 116.3 | **56.0, 55.5, 76.7** |
| | two mirrors, which take the first of all upstreams | 69.3, 68.9, 77.2 | **49.9, 49.7, 66.4** |
| 16 members with no distance, 48 rounds each | members | 11.0, 10.5, 21.8 | 11.4, 11.2, 21.5 |
| | two mirrors | 13.3, 13.8, 24.0 | 13.2, 13.2, 21.1 |

With distance, early shares were ready for all 550 of the members' rounds, and opened 526. Without it, the difference is within the noise.

## What it costs

CPU in ms, from `go test ./internal/crypto/mask -bench Costs -cpu 1`. The machine was busy: the row for 81 shares takes 1.8 ms on an idle one, so divide by about 2.4.

| work | who | 7 members | 120 | 300 |
| --- | --- | --- | --- | --- |
| opening with q shares, as before | | 1.6 | 4.4 | 8.9 |
| opening with t shares | active members | 1.9 | 4.0 | 6.9 |
| masking a share | all, if anybody is active | 0.9 | 1.0 | 1.0 |
| checking all early shares | active members | 3.0 | 16 | 29 |
| finding one liar; f liars | active members | 12; 23 | 62; 534 | 101; 1,276 |
| once a committee: dealing, taking all parts, summing | all, at low priority | 10, 14, 2 | 184, 339, 28 | 459, 869, 131 |

- **Whole members.** At 7 members, all active, a round took 83.8 ms of CPU before and 86.8 after. At a period of 500 ms it took 99.2 and 105.9. Those are single runs, side by side.
  A schedule of the simulation takes 7 to 20% more.
  At 120 members on real machines, all active, a round took 55 ms and 603 packets, against 40 and 407.
- **Packets (calculated).** Each member sends one more message of 137 bytes to each active member. With all active that is 14,280 a round at 120 members, and 89,700 at 300. The gossip adds a question and an answer every 4 s.
- **Parts (calculated).** One has 12 KB at 120 members and 29 KB at 300. A member fetches and keeps 1.4 MB or 8.8 MB for each committee, which takes at least 3 s or 19 s after a start.
- **Secrecy.** 39 colluders and three fast clocks learn a value up to 200 ms early, where it took 22 clocks. So the alert on a fast clock now fires at 50 ms, and not at 250. P8 and `internal/secrecy` allow a whole period, and hold.
- **P23.** A round whose early shares have left may open as the 40th member dies.

The first sketch took 710 ms for each committee, on an idle machine. This takes about 230 there (scaled from the table), by three changes whose gains were not timed singly.

- Commitments are not compressed. That spares 5,040 square roots, for 4 KB a part.
- Only the sum of the parts is checked, for its subgroup and against the member's value. Errors that cancel do no harm, and single parts are checked once the sum fails.
- Polynomials are in the basis binom(x, k), so that all members' commitments follow by additions alone.

What remains is two pairings for each member, for the pads. Each round's check also tests no subgroups. The opening is cleared of small order once, at the end.

## What the switch protects

An earlier attempt let a member turn off its own early shares, and called that protection. It is none: q early shares determine everybody's, so that member's plain share helps to lift the mask like any other.

| option | verdict |
| --- | --- |
| Such a member holds its plain share back until others' have come. | It slows the old path, and must give up waiting by that same clock. |
| One member's switch stops all. | One colluder could then deny the gain for good. |
| **Early shares leave only while q linked members take part.** | Chosen. f + 1 switches stop all, which is the fewest that colluders cannot muster. |

The same rule keeps early shares from leaving during an upgrade, until they can be of use. A new link counts as not taking part, since a part that was dealt earlier says nothing of today's setting.

## Other choices, and wrong guesses

- **Everything travels on the fast lane.** The earlier attempt used the bulk lane, whose downlink budget all seats share, and colluders' floods then denied the gain. A part fits the fast lane of released members at every size.
  That lane is not paced, so the gossip paces itself, and keeps off the peak.
- **Quiet openers get no early shares,** though the design sent them. They must wait for the qth plain share before they announce, so the check would be wasted.
- **The search for liars first gave up at the due time.** The benchmark then showed that one liar takes 62 ms of the 75 that there are, and 101 at 300 members. A liar who is never found lies in every round.
  So the search now stands still around the due time, and goes on.
- **A wrong plain share among the first t is sought at once.** If that waited for q shares, a passed-on opening would end the round first, and the liar would never be found.
- **The gossip first checked all waiting messages in one go.** Colluders could stretch that with false accusations, until its answers left at a due time. It now looks at the clock before each message.

## The checks that were loosened

| check | before | now |
| --- | --- | --- |
| The simulation's "this round could be opened", which excuses a plain share before its sender's due time, and lets the next committee begin | q plain shares have left | that, or q early ones under one key and t plain ones |
| P23 in `lab/check`, `lab/check/blackbox` and `lab/promises` | no round that is due after the halt began | none that is due over 200 ms after it, or half a period if that is less |

The simulation also gained two checks. An early share leaves only in the head start, and nobody holds a round that could not be opened. It finds both planted flaws (`masks-counted` and `masks-too-soon`) within three schedules.
The weakened schemes, with no ID in the base and with a threshold of f, are beaten in the tests of `internal/crypto/mask`, by attackers that the real scheme withstands.

## The colluders at full size

Somebody who had not written the code ran `tallylab chaos NAME --members 120` once each, on one machine of 32 cores, at `e6d54706`. No answer was wrong.
The release before was not run beside it, so these runs do not show by themselves that colluders cannot make rounds slower than they could before.

| scenario | outcome | lag | back to the head start after one honest member lost its disk | CPU of the run |
| --- | --- | --- | --- | --- |
| `kill` | passed | worst 30 ms, and 120 at a mirror | | 1,139 s in 165 |
| `bad-masks` | passed | p50 37 ms, p99 166, with a new liar in each of 39 rounds | 10.4 s | 1,075 s in 172 |
| `bad-parts` | **failed** | p50 37 ms; worst 80, and 150 at a mirror, outside the restart | **not in 40 s** | 4,095 s in 203 |

- **The failure is [open](bugs/HS1-head-start-stays-off-after-a-restart.md), and its cause is not known.** The colluders withheld their plain shares, so the head start needed the member that had restarted. Rounds went on by q plain shares.
  Before the restart, the honest members had agreed on a key. We guess that false accusations slow the gossip's steps, while false news takes up its questions. The same scenario passes at 7 and 31 members.
- Its p99 was 1.87 s. That fits the one round which waited for the restarted member, but the logs were not kept.
- False accusations seem to cost each honest member about 0.2 cores (calculated from the last column). That is within the 0.33 that the colluders' accounts allow.
- `kill` took about 700 s of CPU in earlier runs of CI, on another machine.

At 7 members, on four busy cores:

- Two colluders sent two members 320 false accusations, 320 questions and 2,560 early shares a second each. Those members used 10 s of CPU in a minute, and others 3 to 4. Their memory did not grow, and p99 was 36 ms.
- Three halts began 260, 150 and 60 ms before a due time, and then came a handover with f members dead. The head start returned within 7 s each time, and P23 held.
  That run failed on rounds 1 to 3, which were sealed 4 s late, before any fault, while a compiler shared the cores.
- Parts with equal, opposite or infinite commitments spoil no key, and a check that overruns makes way for the round. Both now have tests.

## A second reading of the secrecy

The argument was read against the code, separately from its writing. No way was found to learn a round early with right clocks, or to get a wrong value. This is a reading and some tests, and no proof.

| tried | outcome |
| --- | --- |
| Sign an honest part as one's own, so that its victims publish their pads' signatures. | They are for another name, and unpad nothing honest (tested). |
| Cancel the honest commitments, or hide errors in a sum. | The values then fail to fit, or the key is as good as any. The simulator needs only the padded values (argued). |
| Have a member convicted, so that its key is of colluders' parts alone. | Its own part stays in (tested before). |
| Restart a member, hand over, or run a rehearsal with its keys, to have a pad or a base used twice. | A part is fixed by the committee's ID, which covers the chain and all keys. Early shares under any number of keys are in the argument (argued). |
| Send early or plain shares that make a sum zero, or have small order. | Nobody else is blamed, and no second opening passes (tested). |
| Draw a plain share out of an honest member early, since three are now enough. | Every sender is behind rule 17, or gives only opened rounds. Colluders and two fast clocks are no majority (read). |
| Time the lasting secrets. | No message repeats the variable-time work on a part. A leak costs one seat, since every other key has its owner's part too (argued). |

**The eavesdropper.** The first tests of weakened schemes changed the base or the quorum inside the test, and saw no message. So a flaw in how members use the masks would have passed them.
The new attacker taps whole members, and has no recipe: it solves whatever linear equations it has heard. So the same code attacks every build. Each cell counts rounds opened, of six.

| build | attacker | opened |
| --- | --- | --- |
| real, 4 members, with one key and with related keys | f before the due time; q − 1 before the head start | 0; 0 |
| the same | t in the head start, which is the stated price | 6 |
| real, 12 members with one key (run once) | t − 1 = 5; q − 1 = 8; t = 6 | 0; 0; 6 |
| no ID in the base; a threshold of f; early shares counted in rule 17 | f before the due time | 6; 6; 6 |
| neither the round nor R in the base (run once) | the same | 5, all but the first |
| a head start that is 1 ms longer (run once) | q − 1 before the head start | 6 |

Related keys need only four members. Seats 1 to 3 get the parts {1, 3}, {2} and {1, 2, 3}, so x1 + x2 = x3, just as 1 + 2 = 3. It was not played at 120 members.

**What was loose.**

- The pages gave the price as three clocks, but t − f is one at 3f + 1 members. And a certificate key now guards secrecy too, since it unpads its seat's values.
- The argument used two conditions that it did not state, and had no step for the pads. The switch stops the leak at f + 1 *honest* members.
- The simulation added up early shares under different keys, which open nothing. P23's four judges allow exactly the head start. The two in `lab/promises` take it as 200 ms, which is right for a period of 400 ms or more.

## What is open

- A lost early share sits in the same TCP stream as the plain share that follows, and may delay it. The runs above had no loss, so they cannot show that.
- With f members down, the head start needs every other one. A member that has just started takes some seconds to join in, and over 40 s in `bad-parts` at 120 members.
- Each colluder can deny the gain for a second or two, twice in a committee, and for one round in 2,000. Their lies together can take up to 2% of rounds back to the old lag, which is enough to move a p99.
- In the raw form of blocks, an active member mixes every member's shares once an epoch, so the epoch's first round may miss its head start.

## The tuning of rules E1 to E9
[The protocol page](../docs/PROTOCOL.md#the-head-start) has the rules. Rule 17 runs beside them, unchanged.

- **E1.** A member derives its part from its seed and the committee. It does so once it is on time, for the committee that is opening rounds and for the next.
- **E3.** A member asks each new link, and whoever shows news, for one entry that it lacks. It asks for 128 KiB at most in a step, sends as much, and takes up to four steps a second, away from the due times (`parts.gossip.step`).
  Once two steps have brought no news, it sums the parts and tells all what it holds.
- **E7. Checking.** From the middle of the head start on, an active member that has q early shares under its own ID checks them in one batch, and interpolates the masked opening (`mask.Key.Check`).
  That runs on a goroutine of its own. If it is not over an eighth of the head start before the due time, it stands still until the peak has passed (`reveal.Service.startCheck`). A liar is treated as one who sent a wrong share, for 2,000 rounds.
- **E8. Opening.** Any t differences between early and plain shares give the mask, and so the opening, which is checked against V (`reveal.Machine.unmask`). If that fails, the wrong plain shares are found at once.
  Early shares open nothing later than a second after the due time.
- **E9. Openers.** In a round with early shares, the waits of rule 25 start at the qth plain share, or 200 ms after the opening at the latest (`reveal.Machine.quorumHeardAt`). Far members would otherwise seem silent.

All these messages travel on the fast lane, for which each seat pays by itself. A release without them ignores them, and so does a member with `no-head-start`. Either counts as absent in E3.

| colluders can | which costs |
| --- | --- |
| send a wrong early or plain share, once in 2,000 rounds each | a search for the liar, and at most that round's head start |
| change the key twice each in a committee, by a late part and a conviction | the head start of the rounds until all have summed again, which takes a second or two |
| stay silent | the wait for the nearest t honest members |
| stay silent while one honest member is down, or takes no part | the head start |
| stay silent, and send false accusations and news while one honest member restarts | the head start until that member has the key, which has taken [over 40 s](head-start.md#the-colluders-at-full-size) |

## What `no-head-start` does for one operator
Members send masked shares [200 ms early](../docs/PROTOCOL.md#the-head-start), so that readers wait for the 42nd nearest member and not the 81st. The price is that three fast clocks let 39 colluders learn a value up to 200 ms early. At 3f + 1 members, such as 4 or 7, one fast clock lets f do so.
`no-head-start = true` keeps your member from sending or using them. That saves its CPU, but **stops the leak only once 40 honest members have set it,** and then for all. Until then your plain share helps to lift the others' masks,
so your clock matters as much as before. While 81 others take part, you cost them nothing.
