# What several machines showed

On one machine, every packet arrives, and a few thousand real clients fill all the cores. So some questions need many machines: what distance and
lost packets cost, what 40,000 real clients do when something fails, and whether 240 or 500 members keep the schedule.
[The results](results/machines.md) have the figures and the commands. This entry has the choices, and what went wrong.

## How a run is spread
| option | verdict |
| --- | --- |
| a controller that starts processes on other hosts | Not built. It would need remote access and a protocol, and every site already has its own way to run a command. |
| **lay the run out in a folder, run one command on each host, and merge the records** | Chosen. The genesis already gives all hosts one schedule, so they need only agree on the time. |

The clocks were the first surprise. They began up to 13 ms apart, and one drifted by 1 ms a minute, so setting them once was not enough. We corrected them every 4 s.
That exposed a bug in `bench`: on a host without members, a clock that stepped back made it divide by zero at the end of the window. It cost the regional runs
the records of four mirror hosts, so their figures come from the members' records and from the load, and `bench report` could not judge them as a whole.

The network between the machines was a tunnel with one thread on each. We therefore put the heavy reading on each mirror's own machine, and sent only waiters and real clients across.

## Three connections a client
We sized the first test of real clients at two connections each: one to wait on, and a spare. So six mirrors, with 108,000 places, looked enough for 40,000. But a client that
reads while it waits opens a third. The mirrors filled, and a full mirror finished a whole TLS handshake only to refuse the newcomer, which then tried the next mirror.
Rounds came up to 30 s late, before we had made any fault.

Our first guess was that thousands of clients in one process were all checking a new epoch's certificate at once, because the collapse began at an epoch's first round. But reads had
already failed in the rounds before it. Since `084d343`, a full mirror replaces an idle connection of the newcomer's own address.

## Asking everybody is a stampede
The client asked one more server after 250 ms, two more after 500, and all the rest after 750. That had passed every test with one bad server, and it passed here too: a silent machine cost
under 300 ms. But some delays hit every client at once, such as a reconnection or a late round. Then 40,000 clients each connected to ten mirrors, and the handshakes made the next round late as well.
One round that was 1.5 s late, which the promises allow, left clients seconds behind for the remaining 20 s of the run.

A limit of one pending handshake for each server would not have helped, since each client made only one for each. The number of servers had to be limited.
Since `5d701ca`, a running client adds them one at a time. That was not enough by itself, and [another entry](overload.md) has the rest.

## A crowded network stays crowded
A member without readers normally [gets no shares](quiet-members.md). But if an opener misses some member's share, everybody asks for that member's shares for the next 16 rounds, and if a round is late, all send to all.
That is cheap when each member has its own link. With 60 or 85 members behind one tunnel, the burst of shares overflows the tunnel's queue, so the openers miss shares again.

That is our explanation of two runs, and we have not proved it. The healthy 240 sent twice the bytes of the 240 with 79 dead, on the same machines, and were six times slower. The 512 members on six machines never recovered from
their first block after the genesis. We had sized those machines by CPU, and should have sized them by packets: 500 members on 30 small machines ran with a fifth of the cores busy.
We left the rule alone. It only ever falls back to sending every share, and a committee of independent operators does not share one queue.

## 240 members under attack
[An earlier run](version-2-at-full-size.md#240-members-of-which-79-attack) broke the 5 s, on 160 cores. The same attack now left a longest gap of 2.5 s on 80. Much had changed in between, including the cost of checking a block and the
machines' luck with their hosts, so we cannot say which change did it. The margin was thin in another way: the rigged height left only 53 s of sealed rounds. But it had 78 faulty proposers in a row, and
chance gives even 40 with a probability under 2^-57.

## Do votes hold up shares?
At 500 members, some were up to 8.2 s late during the votes on a block. Votes and shares use the same connection, so we looked for a queue or a limit that they share. We found none that fits, and changed nothing.

- Votes are only *offered* to their queue. If it is full they are dropped, so the connection goes on being read.
- The limit on a peer's bytes is shared, but it allows a burst of 365 KB at that size. A peer sends a few votes, and at most one repair a second.
- The delays followed the machines. In each of the two votes, a machine that was seconds late had almost no idle time for 10 s or more, and one that was on time had that for 5 s.

Each member checks about 1,000 votes for a block, at the same priority as its shares, and 17 members shared 3 cores. So want of CPU is still the likely cause. We have no profile to prove it.

## What is left
- Run the reconnection on a network that does not drop bursts.
- Shorten the mirror's broadcast. It takes 24 to 30 ms with the guide's cores, which is most of what the five regions miss their target by.
- Take a profile of one of 500 members during a vote.
- Once a minute, a member reads both copies of its pending blocks again. That was about 6% of its CPU at 512 members, and it grows with the blocks.
