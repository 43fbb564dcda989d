# What the status may claim

A trial by a new operator found the status saying false things: that agreement had stopped when a member had only just joined, that rounds would stop when they had,
and that the beacon had ended when a backup was old. Each came from a member that spoke of the whole beacon when it knew only of itself, so each claim now needs its own evidence.
The price is that a member which reaches under a third of the others answers 503 for the latest round during a halt, where it used to answer.

## "Agreement has stopped", at a handover

[An earlier mend](handovers-under-faults.md) had members dial only ten new links in a period, "since no round needs them for ten minutes". But the next *block*
needs them at once, because it is the new committee's to agree on. So the alarm was true of the newcomer's view, and the pause was the fault. A longer
wait in the monitor would have hidden it. We deleted the paced dialling, and with it the lists of pressing seats.

Measured once each, on one machine, with 31 members, a period of 4 s, and a newcomer whose address the others lacked:

| | from its seat until it saw all members take part | false alarm |
| --- | --- | --- |
| paced | about 13 s | yes |
| at once | about 2 s | no |

Our first attempt to reproduce it failed. When the others know the newcomer's address, each of them dials one link, and nobody waits.
The pacing had been meant for 120 members that share a few cores, and their handovers now make all their handshakes together again.

## "This round does not exist yet"

A member that had once caught up stayed so until it was *given* a round. One that was paused, cut off or short of a block thus answered 404 for rounds that were out.

The obvious mend was to ask `overtaken` too, which is true once f + 1 members have sent shares of later rounds. That would be wrong. Overdue shares leave many at
a time, so it is also true in a halt, when readers most need the latest round. And a member that is cut off sees no shares at all.

So the burden of proof is reversed. Once the next round is a period and 3 s late, a member counts as caught up only while that is being confirmed:

- More than f others must say that they lack the round too. That is 40 of 120; [39 were too few](attacking-the-accounts.md). With four members, one must do.
- No more than f may send later shares without saying so. Otherwise 39 colluders could confirm a halt to a member that is stuck.
- A member's word lapses when it is asked again, which happens to three at random every 400 ms. Asking all again would resend every overdue share each time.

The check is made when a reader asks, against the clock and the store. It therefore holds at the first request after a pause, before the member has run a step.

**What is left.** For the first 5 s after a round is due, a member cannot tell being stuck from the round being slow, and may still answer 404. The same holds for some seconds
if it gets stuck just as a halt ends. Closing that would mean answering 503 for every round that is a little late.

## A member without a seat

The report used to list every member as unreachable since the year 1. It now lists nobody, and says which of three things the member is: waiting for a seat, one that has left, or one whose keys were replaced.
The last two differ in whether its name is in the newest committee.

A member started from an old backup learns the lineage by a call, but gets no link and no round, so by its own store it still has a seat. It counts as unseated once the clock has
passed its last round and it has no more than f links. The clock alone would not do: in a halt, a leaver's last rounds are overdue and it is still needed.

## A record that nobody has

`status --min-margin` waits until enough members hold all of the past, which with one record lost everywhere is never. A member now leaves such records out of the count that it sends, and
names them. It does so only once a quorum has denied them. Otherwise two emptied members that saw only each other would both claim to be complete.

That was unsafe, since a slow holder looks like one that denies. [Such records count again](bugs/D1-wipe-of-last-copy.md), and an upgrade uses `--ignore-past`.

## Resumes that are enough for a fork

A review suspected that colluders could make the status advise a fork. Two tests confirm it. In one, colluders who say that they have lost their records bring about the advice to resume exactly 2q − n − f members,
which is three of 120. In the other, real engines decide two values at one height with one colluder of four and one resume.

Nothing can tell that from an accident, and refusing would end the chain after a true one. So `status` and `resume` warn. The warning must count the resumes that have already happened, or
the third operator would see "1 must still resume" and no warning. So each member's heartbeat now says whether it was resumed at the present height.
