# Fault scenarios at 120 members

CI plays every scenario at 7 members, and `kill` at 120. This page has the other runs at 120, all with seed 1. **A scenario that is not named here has not been played at that size on the present protocol.**
The exception is [the crooked organiser](../a-crooked-organiser.md). No run gave a wrong value.

    bin/tallylab chaos --members 120 SCENARIO

## At `fb16899f`, with a lookahead of 382 s
These had 14 cores. Other tests used the rest of the machine, and the same disk.

| scenario | result |
| --- | --- |
| `worst-order --regions`, `upgrade`, `pause` and `bad-pieces`, three at a time | **The first three failed,** and `bad-pieces` was stopped while it was late. The cores were full whenever we looked. |
| `worst-order --regions`, alone | **It failed.** Rounds were over 3 s late for two minutes, and later the sealed ones ran out. |
| the same again, with the disk watched | It passed, with a longest gap of 2.4 s. The two rigged heights took 246 and 270 s, and 52 s stayed sealed. |
| `everything` | It passed, with a gap of 2.4 s. The slowest height took 238 s, and 84 s stayed sealed. |
| `bad-pieces`, alone | It passed, with a gap of 2.2 s. |
| `pause`, alone | It passed, with a gap of 2.1 s. The 39 served again in 0.5 s. |
| `upgrade`, alone | All 120 upgraded and switched protocol, with a gap of 2.2 s. **Then the script failed by a mistake of its own,** before its last step. |

**Three networks do not fit on 14 cores.** We had guessed 2.5 cores for each, and they took 3 to 6 on average, and far more in a burst. Their reports said that the machine had never been saturated,
because they counted all 32 cores. A report now counts only the cores that its run may use.

**Why `worst-order` failed alone is not proved.** Its rigged height wastes 38 turns, which should take 5 to 7 s each. Turns 1 to 7 took 11 to 27 s, and in the same 140 s the mirror was up to 33 s late.
Then both recovered at once, while the attack went on, and every later turn kept to the schedule. The cores were 55 to 88% busy meanwhile, and a second network of 120 members with a short period
wrote to the same disk until about half a minute before the recovery. Every vote waits for the disk, so we suspect that, but nothing had measured it. In the next run the sampled writes took about a millisecond or less.

**We kept [the shorter lookahead](../shorter-lookahead.md).** The former one would have had sealed rounds left in both failures (calculated), though their other rounds would have been as late.
The present one bears the worst order only on machines that lose under a minute in it. But that order has a chance below 2^-100, and both runs would have outlasted 25 colluders in a row.

**The script of `upgrade` demanded pieces from every member.** At 120, a member that has the block before its own piece [keeps that as a spare](../blocks-in-pieces.md), so only 44 had sent one.
Where a maker sends that slowly, the script now asks for the 42 that rebuild a block. At 7 members it asks what it did before.

## Before blocks were sent in pieces

| scenario | commit | result |
| --- | --- | --- |
| `everything` | `4b12f14` | **It failed,** on 16 cores that other work kept full. Rounds were late before the attack began, and a block did not come in time. The run was ended before it had been judged. |
| `everything` | `7ca9028` | It passed, on 16 cores where it had priority. The longest gap was 2.3 s. The slowest height took 252.7 s, where the schedule allows 256.9 s. |
| `stalled-amnesia` | `a9bb5fd` | It passed, on 16 cores, as did the next three. Rounds resumed in 7.3 s, where 15 s are allowed. |
| `long-halt` | `a9bb5fd` | It passed. |
| `kill-all` | `a9bb5fd` | It passed. The worst lag was 0.1 s. |
| `handover-amnesia` | `a9bb5fd` | It passed, through four handovers. The longest gap was 2.4 s. |

Those runs came before members began to hold hearings whatever their clocks say ([FO2](../bugs/FO2-frozen-clock-holds-no-hearing.md)).
