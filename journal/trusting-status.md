# A status that is safe to act on

## The problem
An outside attack found that `status` misled operators in four ways. Each was reproduced on real processes before
anything was changed, and measured again with the same script afterwards.

| what was done | before | after |
| --- | --- | --- |
| one of 7 members was wiped and restarted | `ok` for the next 0.8 to 1.3 s, which is when a script looks | never `ok` until it had the newest block and voted |
| 14 of 40 members were killed | from about 40 s into the halt, 4 to 7 live members were `silent` | none, in 24 views over 64 s |
| 3 of 7 lost their records | `on time` and exit status 0 after 45 s, and no line in the mirror's log | the member's alarm after 7 s, the mirror's own after 23 s |
| in a halt, a member ran for 2.5 s in every 5.5 s | `catching up` for ever | `halted` at its third waking |

## Stale news
There were three causes. A report was made once a second and kept. What a member had said was remembered across its
restart. And having said nothing counted as voting.

A report is now made for each request. A member's word counts only on the link that it came on, since a restart always
ends a link. A mirror still keeps a report for half a second, to protect its upstreams, so `--min-margin` asks a mirror twice.

| other ways to be fresh | why not |
| --- | --- |
| a heartbeat on every link each second | twice as many messages as the shares (calculated), and still a second of doubt |
| a heartbeat counts once it echoes one of ours | a second longer until `ok`, and it rests on the wall clock |

A member says whether it holds what it needs, but members that were wiped together can all believe that they do. So the
observer also compares heights. Our first rule gave every member 6 s to tell of each new block. A test then showed that a
member which stays one block behind was `ok` for those 6 s of every minute. Only a member that was level gets them now.

**A member that is fetching the past** helps to make rounds, so it counts for the margin. Leaving it out would block
upgrades for the days that five years take. But wiping in waves on the margin alone would lose the past. So it is not
called `ok`, and `--min-margin N` also wants f + 1 whole copies to be left after N more are lost.

## Silence in a halt
The old rule assumed that live members keep asking everybody for the late round. They do not: once a member has
answered, it is asked only now and then, at random. The old test passed because its stand-in for `reveal` asked everybody
each second. The stand-in now says the least that it could, and the monitor no longer depends on what others send.
A member that has sent its share of the awaited round owes nothing. While rounds are late, a quiet member is asked
for a heartbeat, and it is silent only after five questions.

## Pauses
Every pause used to excuse the next 5 s, so pauses could excuse everything. Now one pause is excused between two
rounds, and all waiting is counted in ticks, which do not pass while the process is paused. The same flaw was in
the alert, which ignored any process that had missed a scrape. It now also takes the member's own last verdict.

The price: a member that wakes six times, each time too briefly to link, reports a halt. It adds that it sees nobody.

## Stopped agreement
| sign | notices after, at 120 members (calculated) | weakness |
| --- | --- | --- |
| half of the sealed rounds are gone, as the old alert had it | 2 minutes | also true while recovering from a halt |
| the block takes longer than the worst attack | over 3 minutes | no time is left |
| **the block takes a quarter of that** | under a minute | a long run of dead proposers does it too, so it is called `overdue` |
| **fewer than q say that they vote** | 7 s | colluders can hide it by lying |

The last three are all used. The timer needs nobody's word, so mirrors run it too. It counts from the later of the
height's cue and the block before, because after a halt every height is late by the clock. A member judges the height
that f + 1 others claim, if that is above its own: it then blames itself and not the beacon, and colluders cannot move it.

The page cannot verify any of this. It shows the mirror's word only as a warning, and takes only a number from it.

## Resume
The dangerous mistake is a wrong height. A height that has passed makes the member lie to those who poll it. Height 1,
after every disk is lost, would make the whole chain again, and is [always refused](bugs/AO1-chain-made-twice.md). The command wants the operator's own running member at
that height, asks mirrors what they hold, and checks everything again after the operator has confirmed.

It also refuses once enough members have resumed. That rests on members' word, and a check that colluders can trip
would let them end the chain. `--ignore-claims` exists for that reason.

Our first version returned as soon as it had written the record. On a devnet of 7, five resumes in quick succession
were each told that more were needed, and a sixth was let through, because the count lags by about 2 s. The command
now waits until the member has picked the record up and told the others. Operators who resume at the same instant
can still be too many, so they must agree beforehand on who does it.

## At 120 members
Measured once each, on one busy machine. The scenarios ran under read load, with uplinks of 100 Mbit/s.

| what was done | outcome |
| --- | --- |
| 40 were killed | all 80 live members were `ok`, in 24 views over 64 s of the halt |
| `all-records-lost` | `status` asked for 81 resumes 7 s after the restart. With 80 the halt went on. The first new round came 1.8 s after the 81st began, with no gap |
| `wipe-waves` | rounds were at most 2.4 s apart. Each wave could vote within 3 s of its restart, or of the block that it sat out |
| `two-wipes` | rounds were at most 2.3 s apart, and all 40 voted at the next height |

`two-wipes` lets a height that is under way end before it wipes the last member. Otherwise f + 1 could miss one height,
which is more than the promise covers, and needs one resume.
