# Opening a round only where somebody is waiting

## The problem
Every member sent its share to every other, and every member opened every round. At 120 members that is 14,280 messages and 120 equal sums, all at the due time,
and it took 17 of a member's 30 ms a round. On a shared machine the members queued for cores, so a reader waited many times the 4 ms that its own member needed.
Yet a mirror follows only three members, and most members have no reader at all.

There was a second problem across regions. With 39 members down every share is needed, and TCP takes about 400 ms to repeat a lost packet. At 0.1% loss,
one of 80 shares is lost in 8% of a member's rounds, and the 99th percentile of lag was 521 ms.

## Options
| option | verdict |
| --- | --- |
| All members open, as before | Simplest, and it has no state to attack. It is kept in `experiments/allopen`, and measured below. |
| A few members open, and tell the rest | Not built. Every reader would wait for a second trip, and for members that may collude. |
| **Members with readers open, and so do five more in turn, who tell the rest** | Chosen. No reader gains a trip, and trouble only brings back the first design. |

[The protocol page](../docs/PROTOCOL.md#who-gets-a-share) has the rules. Three things that all members once got for free needed rules of their own.

- **Knowing who has failed.** Status counts the members that send shares, and a quiet member gets none. So an opener lists those that it heard. Anyone whom
  any opener leaves out is asked directly, so one liar can neither hide a failure nor invent one.
- **Slow clocks.** A member with a slow clock sends its share when it hears the majority, which a quiet one does not. So once it finds itself slow, it stays active.
- **Idle links.** Shares had kept every link busy. Without them, a keepalive every few seconds on every link would have brought many of those messages back. TCP's own probes now find a dead machine
  in the same 10 s, and wake neither process. Our keepalives remain only for a process that hangs, and all members send them together between two rounds.

## What it gave
Each row is one run of `tallylab bench --members 120 --uplink none --rounds 30 --lookahead 2m`, whose window holds one block. All processes shared 8 cores of a Xeon whose other
cores were busy. Lag is at verifying clients of the mirrors, each of which follows three members. The load is 20,000 reads a second in bursts, and 2,000 waiters, on two mirrors.

| who has readers | design | lag p50, p99 (ms) | CPU a member a round (ms) | KB sent |
| --- | --- | --- | --- | --- |
| three members | commit `d41ea34` | 184, 282 | 30.6 | 29 |
| | all open | 88, 132 | 22.4 | 29 |
| | **only some** | **14, 22** | **16.7** | 14 |
| | the same again | 14, 30 | 17.2 | 15 |
| the upstreams of two mirrors under load | all open | 117, 145 | 22.0 | 29 |
| | **only some** | **23, 38** | **17.9** | 15 |
| every member (`--watch-members`) | commit `d41ea34` | 193, 287 | 30.9 | 28 |
| | **only some** | 110, 152 | 23.8 | 30 |

So the gain from `d41ea34` to "all open" is that of [cheaper arithmetic](cheaper-arithmetic.md), [work kept off the due time](off-peak.md) and cheaper writes, and the rest is this design's.
When every member has readers, the announcements and second copies cost about 1.4 ms a round more than "all open" does.

A member's memory peaked at 70 MiB or less in every run. Of a quiet member's remaining work, a profile put a quarter in checking blocks, a sixth in preparing and checking
openings, and an eighth in system calls. The rest is in many small parts.

## A second copy against loss
A member that opens a round passes the opening on to some of the other active members. We chose how many by a small random model of five regions, with 39 down, 0.1% loss and 20 active members (calculated).

| passed on to | 0 | 2 | 4 | **8** | 12 |
| --- | --- | --- | --- | --- | --- |
| lag at the 99th percentile (ms) | 510 | 198 | 163 | **133** | 114 |

We first took four. But two times in five, none of the four is in the receiver's region, so the copy makes a second long trip. Each copy is also a write before the round is stored, so we stopped at eight.
On real machines, under the full load and the same faults, members with readers then had 106 ms at the median, 138 at the 99th percentile and 169 at worst. The longest trip itself takes 100.
Colluders that claim to have readers take some of the eight places. At worst that brings back the old wait for TCP.

## Attacking it
The scenarios `held-openings`, `false-readers`, `quiet-pause` and `quiet-slow-clocks` put the faulty members among the openers. If all of a round's openers fail, quiet members get it
about 0.9 s late, and then stay active for 16 rounds. Members with readers lose nothing. With the fallback taken out, `held-openings` fails with rounds 16 s late, and with the
openers' lists believed, it fails because status hides the colluders.

At 120 members, `bench --attack false-readers` gave a lag of 117 and 159 ms, and 30.4 ms of CPU a member a round, with the attackers on the same 8 cores. So the attack takes back
the whole saving in CPU, and no more. A member sent 67 KB a round, over twice what the old design sent in peace, since it answers each repeated request for shares. Those answers
count against the asker's budget, like the answers to any other question.

## A mistake
To save waking a goroutine, we let the sender write each small message itself. That gave every message a TLS record of its own, where the goroutine had joined whatever was queued. A receiver limits small
records, so a burst now reached that limit nine times sooner. No unit test noticed. But the attacker of `worst-order` choked its own lane with its flood, and the scenario failed because
its attack had not happened. We then wrote only a message that came alone at once, and queued a burst as before.

That was still wrong. A queue joins more messages the busier the machine is, and a direct write never does. Under `everything`, at 120 members on 8 cores, the machine carried 42 and 44 million
packets in place of 21 and 22, though in runs that lasted longer. So every message is queued again. Each row below is of runs on separate machines, whose speeds differ.

| build | `everything` passed | worst lag of each run |
| --- | --- | --- |
| `11c5aee`, before direct writes | 2 of 3 | 0.8, 2.2 and 3.0 s |
| `8cf77e0` and `9244778`, with them | 0 of 3 | 5.0 and 6.8 s. We stopped the third, whose second block was long overdue |
| queued again | 3 of 4 | 0.8, 1.9, 2.8 and 5.9 s |

The scenario is near the limit of such a machine in every build. We have not measured what the queue costs a healthy member.

## Rules 22 to 29 in full
Rule 17 says when a share may leave, and these rules say only who gets it. A member is *active* if it wants every share, and *quiet* otherwise.

22. A member is active for two minutes after a reader has asked for its latest round, or for one that it lacks (`reveal.Machine.NoteReader`).
    A mirror's request for history with `role=second` does not count.
    It is also active while more than f of its peers are *far*, which is 15 ms or more there and back, and for 16 rounds after that (`reveal.Machine.NoteFarPeers`).
    On turning active it asks all for their shares, and they answer at once with those that have already left (`reveal.Machine.receiveWantShares`).
    On a new link, each side counts the other as active until it is told otherwise.
23. Each round has a few *openers* [5]. They are the first in the order of rule 2, with `u64(round)` as its seed, leaving out members that are out of reach
    (`reveal.Machine.order`). A share goes to the active members and to its round's openers (`reveal.Machine.recipients`).
24. A member that has opened a round from shares sends the opening at once to the next eight active members in that order (`reveal.Machine.passOn`).
25. An opener waits 200 ms, and then *announces* the opening to all, with a list of the members whose shares it got (`reveal.Machine.announce`).
    If three active members have newly fallen silent, it tells the quiet members after 40 ms (`reveal.Machine.missedActive`).
    Every opening is checked against V, and one who sends a wrong one is not heard for 2,000 rounds (`reveal.Machine.receiveOpened`).
26. If any opener leaves a member off its list, the others ask that member for its shares of the next 16 rounds (`reveal.Machine.takeAnnouncement`).
27. A member that has no announcement 750 ms after the due time is active for 16 rounds (`reveal.Machine.review`). If it lacks the round too, it sends its share to all
    and asks for the round (`reveal.Machine.callOnEverybody`). An active member does that after 400 ms.
28. A member whose share has left before its own clock said so stays active for 2,000 rounds (`reveal.Machine.release`).
29. Once a round, a member repeats its wish to those who sent a share that it did not want, or none that it did (`reveal.Machine.correctSenders`).
