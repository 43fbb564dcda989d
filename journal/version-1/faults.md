# Faults: what was tried, and what held

*This page describes version 1, at commits from `0390837` to `64769f4`; [the results](../../docs/RESULTS.md) describe later versions.*

All figures are measured, on real processes, with a 2 s period. Times are in seconds.

- **No run broke a promise about values.** No second value, different bytes, gap, lost round or conflicting
  signature was seen, however starved the machine. One run reported early values, [by a recorder's slow clock](#120-members-on-8-machines).
- **With default settings on several machines, 120 members kept every limit** in the runs that were set up rightly, through power cuts, partitions, slow disks,
  wrong clocks and the worst proposer schedule.
- **With all 120 on 8 cores, all 47 scenarios kept every limit** on version 1's last code. The runs on several machines are older.
- **A review found an attack that these runs had missed:** [one valid dealing could halt the beacon](../cancelling-dealer.md). It is fixed, and has a scenario.
- Many [earlier runs](faults-earlier.md) missed a limit on time, mostly on an overloaded machine.
- [An independent review](promises.md) checked the promises from outside.

To repeat a run: `go run ./cmd/tallylab chaos NAME --nodes N --seed S --dir D`. Without a name it lists the
scenarios, and says what each does. [The journal](../fault-laboratory.md) says how the laboratory works, and
shows that it catches faults planted in the product.

## What is checked
Every honest node and mirror is followed and probed by recorded clients, and the mirror takes 1,000 more reads
a second and 150 waiters. The checker judges the record by these names.

| promise | broken if |
| --- | --- |
| verifiable, one-value, identical-bytes | an answer fails its proof, or differs from any other for that round |
| gap-free, durable, no-going-back | a round is skipped, is missing from any server at the end, or is denied after being served |
| not-early | a value is served, or an honest share is sent, before its due time |
| no-conflict | an honest member sends two votes, proposals or header signatures for one place |
| on-time | with at most f faulty, rounds are over 5 s apart, or over 3 s late at the first server or at any mirror; or a waiter misses one |
| halts | with more, a new round appears, or history cannot be read |
| recovers | a paused member needs over 10 s, an emptied one over 60 s, or a repair over 15 s; or a backlog clears at under 10 rounds a second |

Scenarios also wait for a block to be agreed under the fault, and for those who return to vote again. An attacker
must be seen to have sent its kind of message.

## 120 members, every scenario
Commit `64769f4`, seed 1. Each scenario had **8 cores** for all its 120 members, which is a fifteenth of a core each: a machine of
its own, or where marked † a quarter of a larger one. So the settings were `--cap 1 --timeout 4s`, with `--lookahead 3m`, or 8m where 39
proposers fail in a row. That is a third of the default block, and a shorter buffer. The runs further down have the defaults.

Each was run once, but for the two that used to fail. How often to run those was decided beforehand.

| scenario | outcome | longest gap | coming back, or lag under attack |
| --- | --- | --- | --- |
| `kill` † | kept | 2.09 | rejoined in 2.80 |
| `kill-proposers` | kept | 2.29 |  |
| `pause` † | kept | 2.09 | rejoined in 1.36 |
| `halt` | kept | 2.17 | resumed in 0.21, cleared 864 rounds/s |
| `long-halt` | kept | 4.00 | resumed in 0.81, cleared 31 rounds/s |
| `backlog` | kept | 2.35 | resumed in 0.36, cleared 33 rounds/s |
| `kill-all` | kept, 4 of 4 | 2.11 | [below](#the-last-two-failures) |
| `mid-preview` | kept | 2.12 | resumed in 6.61, rejoined in 3.64 |
| `bare-quorum` | kept | 2.13 | resumed in 0.77 |
| `partition` † | kept | 2.10 | rejoined in 1.53 |
| `split` | kept | 2.09 | resumed in 1.27, cleared 78 rounds/s |
| `one-way` † | kept | 2.15 | rejoined in 1.85 |
| `regions` † | kept | 2.27 | rejoined in 4.56 |
| `flap` † | kept | 2.12 | rejoined in 2.26 |
| `reset-all` | kept | 2.08 | resumed in 3.38 |
| `wipe` † | kept | 2.48 | rejoined in 4.96 |
| `wipe-record` † | kept | 2.56 | rejoined in 4.76 |
| `rollback` † | kept | 2.95 | rejoined in 4.64 |
| `rollback-record` | kept | 2.10 | rejoined in 4.72 |
| `truncate` † | kept | 2.14 | rejoined in 5.49 |
| `truncate-record` † | kept | 2.58 | rejoined in 5.81 |
| `corrupt` | kept | 2.26 | rejoined in 5.70 |
| `corrupt-record` | kept | 2.45 | rejoined in 5.64 |
| `stalled-wipe` | kept | 2.17 | resumed in 1.40, rejoined in 11.20 |
| `stalled-amnesia` | kept | 2.17 | resumed in 11.21, rejoined in 2.43 |
| `full-disk` † | kept | 2.07 | rejoined in 1.43 |
| `slow-disk` † | kept | 2.08 | rejoined in 0.08 |
| `failing-disk` † | kept | 2.10 | rejoined in 3.01 |
| `power-cut` | kept | 2.06 | resumed in 6.39, cleared 31 rounds/s |
| `fast-clocks` † | kept | 2.10 |  |
| `wrong-clocks` † | kept | 2.13 | rejoined in 1.19 |
| `slow-clocks` † | kept | 2.22 |  |
| `bad-dealings` | kept | 2.23 | lag p99 0.455, slowest height 221 |
| `cancelling` | kept | 2.11 | lag p99 0.229, slowest height 10 |
| `bad-shares` | kept | 2.08 | lag p99 0.499 |
| `early-shares` | kept | 2.16 | lag p99 0.207 |
| `bad-signatures` | kept | 2.08 | lag p99 0.547, slowest height 4 |
| `bad-proposals` | kept | 2.21 | lag p99 0.517, slowest height 222 |
| `bad-previews` | kept | 2.26 | lag p99 0.660, slowest height 236 |
| `double-votes` | kept | 2.34 | lag p99 1.017, slowest height 4 |
| `split-brain` | kept | 2.27 | lag p99 0.825, slowest height 16 |
| `hidden-polka` | kept | 2.12 | lag p99 0.394, slowest height 7 |
| `false-history` † | kept | 2.06 | rejoined in 1.01, lag p99 0.210 |
| `flood` | kept | 2.16 | lag p99 0.437, slowest height 20 |
| `garbage` | kept | 2.18 | lag p99 0.300, slowest height 18 |
| `everything` | kept, 3 of 3 | 2.50 | [below](#the-last-two-failures) |
| `mixture` | kept | 2.09 | rejoined in 3.75 |

A backlog's clock starts at its first round, which may come with nine others. So the rate flatters short backlogs;
`backlog`, with 64 rounds, is the fairest.

At 7 members all 48 scenarios passed, `just-in-time` included. The 21 that strike during a block's votes also passed at 120 with `--at-preview`,
but that was [at `d9099da`](faults-earlier.md#120-members-on-8-cores-the-second-pass).

## The last two failures
Both were at 120 members on 8 cores. Failures are in bold.

| | at `d9099da` and just after | at `64769f4` |
| --- | --- | --- |
| `everything`: the attacked height, which must end within 420 | **465**, **460**, **481**, **501**, **435** | 329, 330, 345 |
| `kill-all`: the backlog's rounds a second, which must be 10 | **8.9**, 30, 54, 17, 48, and one not timed | 53, 16, 33, 37 |

Machines differ from hour to hour, so the fairer comparisons are those on one machine, in the journal.

- `everything` needed [a cheaper check of blocks](../cheaper-checks.md). The weakness behind it remains: no timeout bounds a check, so the
  5-second promise needs a quorum that can check a block in about 5 s. One core now takes 0.4 (calculated from one epoch).
- `kill-all` stalled [between two epochs of a backlog](../message-cost.md#a-backlog-after-everybody-restarts). One earlier failure, at 2.7 rounds a second, was
  the checker's: it took a round from before the crash for the resumption. **That test was replaced**, and a reviewer found the new one as strict in every other case.

## The worst proposer schedule, at real timeouts
Default settings. Members 36 to 74 played `just-in-time` from round 4 for over two lookaheads. They
withheld all help, and had the first 39 turns of height 5. Clients recorded all 81 honest members and the mirror, which took
1,000 more reads a second. Every promise that was tested was kept; signatures were not recorded.

| commit | machines of 8 cores | longest gap | worst lag | that height (380 allowed) | least sealed ahead | waiters' lag, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `9a650a9` | 10 | 2.02 | 0.04 | 276 | 217 | 0.04 |
| `d9099da` | 6 | 2.06 | 0.08 | 200 | 295 | 0.11 |

The first is the stronger evidence. In the second a turn took 5 s, about what a dead proposer costs, so most of the attacker's
blocks probably came too late to be checked. Two tries before it were set up wrongly. In one the colluders never started, and with
39 down before the buffer had filled, round 1 came 140 s late. The other began too near its genesis, and was stopped.

## 120 members on 8 machines
Commit `d9099da`, default settings, 15 members and a mirror on each machine. One chain ran for 236 rounds and 306,421
recorded reads, through all of these in turn. **Every promise that was tested was kept**, the longest gap outside a halt was
2.03, and at the end all 128 servers gave every round again. The power cuts dropped unsynced writes.

| fault | result |
| --- | --- |
| one machine is cut off for 85 s, under 300,000 reads a second and 40,000 waiters | no read failed; the worst took 1.15, and the worst delivery 3.87 |
| all lose power, 3 s after a height's start, for 10 s; and again for 25 s | a round within 2.1 of each repair |
| a split of 75 and 45, for 45 s | halted; a round within 2.1, and the backlog at over 200 a second |
| 15 disks do 10 operations a second, and 15 other clocks are an hour ahead, across a block | on schedule |

**This was the second try, and the first failed twice over.** Its faults came 21 s earlier in the chain, so its first power cut
fell between a preview and its start.

- The checker found rounds served up to 52 ms early. Afterwards, six of the eight machines' clocks proved to be 57 to 99 ms
  ahead of the recorder's. The second run set all clocks to the recorder's, and allowed no tolerance.
- 398,361 of 36 million reads failed. All were at three of the ten load machines, whose reads queued for over 6 s for one of
  their 300 connections. Why those machines' round trips were so slow was not established. The second run gave each 1,600
  connections, in proportion to [the earlier run on many machines](reads.md#ten-minutes-on-23-machines). That tolerates slower round trips.

[An earlier run on 40 machines](faults-earlier.md#120-members-on-40-machines) also had 39 faulty at once, one-way partitions, and slow links.

## Not shown, and known limits
- A signing record that is rolled back is detected only if some peer remembers a later vote. If none does, the member
  may sign twice, and counts as faulty. No scenario rolls records back while every peer is down too.
- An empty disk was refilled only on young chains. A member with one bad byte in old history fetches everything after it
  again, and counts as faulty meanwhile.
- During a halt with nothing sealed, one colluder can make a member that has restarted answer 503 for `latest`.
- A scenario allows a height 1.3 times the worst, so it cannot see one wasted honest turn. Unit tests look for those.

## Bugs found

By faults:

| | bug | test, or fix |
| --- | --- | --- |
| F1 | Epoch work kept its low priority with the buffer empty, and starved on a busy machine | `TestWorkInAHurryKeepsItsPriority` |
| F2 | Shares released during a halt spent the reserve, and a stall followed the repair | `TestAHaltDoesNotSpendTheReserve` |
| F3 | A damaged record of shares took 8 s to find, and history was then fetched twice | [smaller records](../storage-layout.md) |
| F4 | `devnet.json` was not synced | `0390837` |
| F5 | A crash during a new table's first flush was taken for damage, and the table set aside | `5e55944` |
| F6 | A slow height made every member poll every other, which slowed it further | [fewer polls](../message-cost.md) |
| F7 | A backlog cleared at 6 to 9 rounds a second on 8 cores | `TestABacklogsSharesTravelTogether` |
| F8 | 120 members took 21 s to resume, much of it checking the genesis | `BenchmarkAt120/ParseInfo` |
| F9 | After a backlog, paced rounds were up to 5.6 s apart | `TestThePaceDoesNotAddTheTimeThatOpeningTook` |
| F10 | A bulk connection that silently stopped was never replaced. Three of those halted 7 members, while `status` said that all was well | `TestALaneThatSilentlyStopsIsReplaced` |
| F11 | Members wiped together told each other that they were caught up | `TestOneOfferOutweighsManyThatKnowNoMore` |
| F12 | A lost preview failed an honest turn; a rollback after one went unnoticed | `TestALostPreviewIsSentAgain`, `TestAPreviewExposesAnOldRecord` |
| F13 | After a restart of all, a backlog waited up to 1.6 s for its second epoch | `TestAMemberThatStartsIntoABacklogSendsItInOneMessage` |
| F14 | A member with an empty disk said that it voted while it still lacked the newest block | `TestAMemberThatLacksTheNewestBlockDoesNotSayThatItVotes` |

F7 and F9 failed real runs while they were being fixed, and [the journal](../message-cost.md#backlogs) has each of those.

By Byzantine members, and by reading the code as one:

| | bug | test |
| --- | --- | --- |
| 1 | A polka shown late locked a member unknown to the next proposer, and failed honest turns | `TestAPolkaThatComesTooLateLocksNobody` |
| 2 | Bad relays failed honest turns at small sizes: a block was asked for later than the prevote timeout | `TestBadRelaysDoNotFailAnHonestTurn` |
| 3 | Bad dealers made a block take 12 s to gather, with 8 s of notice | `TestAChooserChecksAGoodDealingOnce`, `TestProposersGetMoreNoticeAsTurnsFail` |
| 4 | A flood within its budget held each honest message up for 1.9 s | `TestAQuietPeerGoesAheadOfAFlood` |
| 5 | False openings cost a pairing each, without end | `TestAWrongOpeningIsItsSendersLast` |
| 6 | False claims of height used up the back-off, so catching up one block took up to 10 s | `TestALiarDoesNotSlowCatchingUp` |
| 7 | A flood of connections kept members out; a flood of heartbeats had almost no budget | `TestAFloodOf…` |
| 8 | Small questions could draw blocks until the uplink was full | `TestAMemberCannotFillAnothersUplink` |
| 9 | A relay sent a block to one member as often as it was told to | `TestARelayPassesABlockToEachMemberOnce` |
| 10 | A vote that came after the decision was forgotten, so a rolled-back record went unnoticed | `TestALateVoteStillExposesAnOldRecord` |
| 11 | One wrong share cost 81 single checks | `TestOneLiarAmongManyCostsOneSingleCheck` |
| 12 | Every wasted turn checked the same commitments again | `BenchmarkAt120/mixed/VerifyAgain` |
| 13 | Known liars were checked in every round whose honest shares took over 200 ms; fix 11 had made that dearer | `TestALiarIsFoundOnceAndRemembered` |
| 14 | A proposer could aim every relay at the same few members | `TestAProposerCannotAimEveryRelayAtOneMember` |
| 15 | Waiting for a former liar was added to the pace, and could make a gap of 5 s | `TestAFormerLiarIsHeardAtOnceWhenRoundsArePaced` |
| 16 | On slow machines, 39 wasted checks of a block outlasted the lookahead | `everything` |
| 17 | One valid dealing made honest proposers' blocks invalid | `TestADealerCannotSpoilAnHonestProposersBlock`, `cancelling` |
