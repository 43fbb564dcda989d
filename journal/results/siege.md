# A member under siege

One member of 120 was held to the machine that [the guide](../../docs/OPERATING.md#sizing) asks for, and attacked in every known way at once for 30 minutes.
It kept within all three limits, and the scenario passed, in one run of commit `78e1c84`. Two earlier runs failed, as the last section explains.
[The laboratory's page](../../lab/README.md#the-siege) says how to repeat it.

## The attack

Thirty-nine colluders sent wrong shares, dealings, blocks and signatures to everybody, so every round and every block needed each of the 81 honest members.
They renewed their keys three times in successive blocks, and one honest member renewed too, which made four handovers. Each colluder thus had four links for about a quarter of an hour.

On those links they sent the besieged member unfinished messages, the largest blocks, false heights, forged votes and handovers, and every question that has a large answer.
Some stopped reading. Strangers meanwhile opened about 800 connections a second, most with a costly RSA certificate, and the rest idle or with large calls.

The besieged member was the product itself, with 2 cores, 1 GiB without swap, 100 Mbit/s each way and 300 MB for its keys. Its data folder was on the host's own disk, and the chain was new.
The other honest members shared three hosts of 8 cores, and the colluders two more. All were virtual machines a few milliseconds apart.

For the last run, chrony kept every host's clock in step with that of the recorder, which is the host that reads the rounds. The offsets that it logged, about once a second,
were at most 0.6 ms. On the besieged member's host, whose link was crowded, they were at most 4.3 ms, and chrony's bound on the error was at most 16 ms.

## What happened

| | limit | `78e1c84`, with the clocks in step | `0f52b0e`, without |
| --- | --- | --- | --- |
| the verdict | | passed | failed |
| rounds seen before they were due | none | none of 930 | 157 of 927 |
| the longest gap between its rounds | 3 s | 2.28 s | 2.21 s |
| agreement | goes on | 31 blocks in 30 min 40 s | 31 blocks in 30 min 43 s |
| how long a block took, of the 17 that were timed | | 20 to 35 s | 20 to 31 s |
| resident memory, at the highest of one reading a second | 512 MiB | 210 MiB | 207 MiB |
| the most that its control group was charged, with its page cache | 1 GiB | 195 MiB | 193 MiB |
| cores, on average | 2 | 0.52 | 0.47 |
| read from its links and sent, on average | 100 Mbit/s | 33.9 and 49.5 Mbit/s | 32.5 and 49.7 Mbit/s |
| open files, and links, at the peak | 8,192 | 721, and 199 | 734, and 198 |
| the keys' disk | 300 MB | 7 MiB | 5 MiB |
| how late its rounds were: p50, p99 and the worst | | 62, 260 and 325 ms | 15, 87 and 233 ms, by a clock that ended about 45 ms behind most |

In the last run, no round had two values, was lost or failed to verify, in 775,480 recorded reads and 1.9 million more. The same held in the one before.
The earliest that any member gave a round was 19 ms after it was due. The two runs used different virtual machines, whose speeds vary.

The attack came close to the limits on bytes, but not to those on work or memory. So [the table of worst cases](../../docs/SECURITY.md#the-sum) is calculated, and this run does not confirm it.
The strangers had only three addresses, and nothing was tried on the member's API.

## The runs that failed

In the run of `0f52b0e`, by the recorder's clock, 157 of 927 rounds were seen before they were due, by 13 ms at most. So the check that no round comes early failed. The hosts' clocks were not kept in step.
At the end, two of the honest hosts were 38 to 52 ms ahead of the recorder's, and the besieged member's about 125 ms. With 39 colluders that send early, that is enough for the rest to follow,
as [the security page](../../docs/SECURITY.md#limits-that-a-user-should-know) says.

The record fits that cause. Rounds came steadily sooner, by 13 ms over 25 minutes, as they would with clocks that drift apart. Each five minutes had 3, 3, 6, 20, 48 and then 75 early rounds.
So the scenario was run once more, with the same limits, seed, load and placement, and with chrony. That is the run which passed.

The first run, of commit `93f0284`, had one gap of 3.10 s. [The journal](../accounts.md#the-first-long-run-failed) has its cause.
