# A head start for every share

**Decision.** Members send masked shares 200 ms early, and any t = 2q − n [42] plain shares then open the round. The path of 81 shares runs beside that. It is on by default.
[The protocol page](../docs/PROTOCOL.md#the-head-start) has the rules, and [the page on secrecy](../docs/SECRECY.md#8-the-head-start) the argument, which nobody outside the project has checked.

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
| The simulation's "this round could be opened", which excuses a plain share before its sender's due time, and lets the next committee begin | q plain shares have left | that, or q early and t plain ones |
| P23 in `lab/check`, `lab/check/blackbox` and `lab/promises` | no round that is due after the halt began | none that is due over 200 ms after it, or half a period if that is less |

The simulation also gained two checks. An early share leaves only in the head start, and nobody holds a round that could not be opened. It finds both planted flaws (`masks-counted` and `masks-too-soon`) within three schedules.
The weakened schemes, with no ID in the base and with a threshold of f, are beaten in the tests of `internal/crypto/mask`, by attackers that the real scheme withstands.

## What is open

- A lost early share sits in the same TCP stream as the plain share that follows, and may delay it. The runs above had no loss, so they cannot show that.
- With f members down, the head start needs every other one. A member that has just started takes some seconds to join in.
- Each colluder can deny the gain for a second or two, twice in a committee, and for one round in 2,000. Their lies together can take up to 2% of rounds back to the old lag, which is enough to move a p99.
- In the raw form of blocks, an active member mixes every member's shares once an epoch, so the epoch's first round may miss its head start.
