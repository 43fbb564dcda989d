# Handovers under faults

These are all the runs of [the scenarios that change members and keys](../../lab/README.md#changing-members-and-keys), with the failed ones. All figures are measured.
Each run had one mirror, 1,000 reads a second beside the recorded ones, and a shipped Go client that was started before the first change.

**No run gave a wrong answer, lost a round or left an old key on a disk.** Some runs at 120 members broke a limit on time. The limits are a *gap* of
5 s between rounds, a *lag* of 3 s after a round's due time, and 15 s from the repair of a halt until a new round.
Of the three scenarios that failed at first, two pass [after changes to the product](#the-three-that-failed-after-changes-to-the-product). **`handover-amnesia` still fails.**

The runs were made before their commits were rebased. So each commit named here is the one with the same laboratory code, and it may have later changes to the product.

## Every seat replaced, at 120 members

Four motions took the committee from 120 members to 129, 114, 120 and 120, and changed the lookahead and the timeout. Each committee had its full f faulty
members, half of them dead and half lying. Every honest member had readers and an uplink of 100 Mbit/s. About 200 processes ran at once.

    tallylab chaos replace-all --members 120
    tallylab chaos replace-all --members 120 --warmup 80s --hosts A,B,C,D,E

| machines of 8 cores | commit | result | rounds | longest gap | worst lag | at the mirror or client |
| --- | --- | --- | --- | --- | --- | --- |
| one | 095e9f5 | **failed** on gap and lag | 568 | 5.81 s | 7.79 s | 7.79 s |
| five | 6e8edfa | **passed** | 570 | 2.15 s | 0.17 s | 0.20 s |

Both runs erased all 81 honest sets of the first keys, and the client verified every round with no restart. The limits, the load and the seed were the same.
On five machines the checker read from every honest member, but saw the messages and disks of only a fifth of them. Newcomers on the other four ran from the start, waiting for their seats.

On one machine, every core was busy for 19% of the time. Two more runs on one machine, with `--few-readers` and with `--uplink none` as well, were stopped after four
minutes without a verdict. They too had no idle core for over 20 s at the first handover. [The journal](../handovers-under-faults.md) says where the time goes.

## The other scenarios, at 120 members

Each ran once, on one machine of 8 cores, at commit 77ea58d, as `tallylab chaos NAME --members 120`.

| scenario | result | handovers | longest gap | worst lag | notes |
| --- | --- | --- | --- | --- | --- |
| `renew-all` | passed | 4 | 3.15 s | 2.70 s | The 39 sleepers served the newest round 35 s after waking. The search for 4,320 old keys and shares found the 120 seeds before the renewals, and nothing in 1,390 MB after the erasure. |
| `censors` | passed | 5 | 2.58 s | 0.86 s | The colluders made two blocks and crowded a third. Both honest renewals were in force after the fourth. |
| `usurpers` | passed | 1 | 2.18 s | 0.28 s | No forgery came into force, and the honest renewal did. |
| `thieves` | passed | 1 | 2.63 s | 2.40 s | All 39 operators took their seats back in one handover. |
| `handover-split` | passed | 4 | 2.32 s | 1.36 s | Rounds resumed within 0.4 s of each of the six repairs. |
| `handover-wipe` | **failed** on lag | 4 | 4.01 s | 3.50 s | One round of 541 was over 3 s late. |
| `handover-amnesia` | **failed** on lag | 4 | 4.54 s | 5.51 s | Three rounds of 539 were over 3 s late. |
| `handover-power` | **failed** on recovery | 5 | 3.35 s | 2.85 s | After four of the six cuts the first round took over 15 s, and 18.8 s at worst. |

The late rounds came when 39 emptied members fetched the past just as a handover was certified. The slow recoveries came when 147 to 156 processes started together.
On those three machines every core was busy for 22 to 24% of the time, and profiles then showed that much of the work was needless.

## The three that failed, after changes to the product

[The journal](../handovers-under-faults.md#why-three-scenarios-were-late) describes the changes. The command, the seed, the limits and the size of the machine were the same.
Each scenario strikes six times. The other scenarios have not been run at 120 members since these changes.

| scenario | commit | result | longest gap | worst lag | notes |
| --- | --- | --- | --- | --- | --- |
| `handover-power` | ae1f646 | **passed** | 2.36 s | 1.64 s | Rounds resumed within 9.9 s of each cut, down from 18.8 s. |
| `handover-wipe` | 96d1aec | **passed** | 2.48 s | 1.64 s | The emptied members served the newest round within 33 s, down from 54 s. |
| `handover-amnesia` | 96d1aec | **failed** on lag and recovery | 3.40 s | 4.55 s | It got through the blow at which it had failed before. At the fifth, which it had passed before, 23 emptied members were not back within the limit of 60 s, and the run ended. |

In that failure every core was busy for a whole minute, and the emptied members took 23 to 59 s to learn the four handovers again. In `handover-wipe` they took 5 to 22 s.
One more run, of ae1f646 with 3b9a578 undone, **failed** on recovery at the same blow, and its lag was not judged.
The cause is not known. The first run passed that blow in 39 s, so the changes may have made it worse.

Three more runs were made under a profiler, and none of them passed or ran to its end.

| scenario | commit | what happened |
| --- | --- | --- |
| `handover-amnesia` | 3e3bc90, before the changes | It **failed** at its second blow, with a lag of 7.48 s and members that were not back within 60 s. The machine's host took some 7% of its time. |
| `handover-power` | 3e3bc90, before the changes | We stopped it after three cuts. The last two took about 17 and 22 s to resume, which would have failed. |
| `handover-power` | 3b9a578, with only the first changes | We stopped it after two cuts, which took about 13 and 15 s. Its profile led to the last change. |

The logs also show a fault that no scenario checks. On the busy machine, emptied members often logged that the beacon had halted, when it had not: 71 times in `handover-wipe`.
None of its 36 newcomers did so on first getting its seat.

## At 7 members

These ran at a period of 0.5 s, several at once on 8 cores of a shared machine.

| seed | commit | result |
| --- | --- | --- |
| 1 | 095e9f5 to 77ea58d | All nine passed. The longest gap was 0.77 s, and the worst lag 0.26 s. |
| 1 | 122411a | All nine passed, after the changes above. The longest gap was 0.67 s, and the worst lag 0.24 s. |
| 2 | a455497 | Six passed. Then other work took all the machine's cores, for about half of the last runs. `usurpers` missed a block's deadline, and `censors` and `replace-all` had gaps of 8.9 and 14.3 s. |
| 3 | f0929ff | `thieves`, `usurpers` and `censors` missed a block's deadline at the same instant, with all cores busy for 80% of the time. `handover-amnesia` had a gap of 6.7 s at that instant too. |

To tell the product from the machine, six of those seven failed runs were made once more on idle machines, with the same seeds, at f0929ff. All six passed,
with no gap over 0.54 s. `handover-amnesia` with seed 3 was not run again.

Other tries failed, through faults of the scripts that [the journal](../handovers-under-faults.md#mistakes-in-the-tests) lists. Eighteen runs were late or failed at their
start, before any fault. Two runs of `thieves` halted the beacon by their own pause, one of `censors` misjudged an erasure, and one script panicked.

## Controls

Each of these flaws was put into the product, at commit 610f8d4, and the scenario was run at 7 members. All five were caught.

| flaw | scenario | how it failed |
| --- | --- | --- |
| Old seeds are renamed, and not erased. | `renew-all` | The search found all 12. |
| Keys are erased 8 rounds after their last. | `replace-all` | A seed was gone before its round. |
| Old links are never closed. | `thieves` | A thief got a link, caught up and stopped. |
| A motion needs only f approvals. | `usurpers` | A member accepted a block with a forged motion. |
| Requests that come in calls are ignored. | `censors` | The member without keys never got its seat back. |

## What these runs do not show

- The search reads files. It does not read memory, or the free blocks of a disk.
- That a change cannot steer, foresee or repeat a draw is tested only so far: no honest share left early, every header that was sealed before a change stayed, and no round had two values.
  The bias experiment has not been run across handovers.
- The thieves deal with their old keys, but do not vote or sign headers with them. Certificates of a retired committee are covered by [the vectors](../../docs/vectors).
- The operators' commands were not used. The script signs requests itself, and all are of the first term.
