# Checking the tests that changed with the code

The store, the links and agreement were rewritten after commit 698e004, and their authors also edited, replaced or dropped
many fault tests. The rule is that a fault test is never loosened, and that a replacement is as strict. A reader who
had written none of it compared the two versions, and planted faults to see which tests would fail.
A verdict that names no run comes from reading the differences.

This page ends before clients began to follow streams. Tests that were changed after that are not listed here: those that were found to have been eased
are the bugs whose IDs begin with L in [the index](README.md#bugs), and each other bug's page names the tests that its fix changed.

Here f is the most members that may be faulty, and a *height* is the agreement on one block. A verdict of *inherent* means that
the test is looser, and that the new design cannot pass the old one.

## The reproductions of version 1's flaws
| now | verdict |
| --- | --- |
| `two-wipes` | **Not as strict; inherent.** The original rebuilt f members, and one more 10 s after they served. The scenario first waits for the open height to end. Without that wait, f + 1 members can miss one height, and agreement stops until an operator runs one `resume`. This was seen in one run at 22 members, with the rebuilt ones rigged to propose first. At 120 a healthy height is open for about 20 s in every 60, so no rigging should be needed (calculated). `status --min-margin` is the guard, and `rebuilt-then-killed` tests it |
| `amnesia-fork`, `wiped-fork` | **As strict now.** They have the same groups and the same partition, and also read the rebuilt members' records and demand a recovery. But with the poll weakened to 2f answers, one run in three passed without a fork, probably because colluders noted the height before they were polled. They now always answer that they have noted nothing, and the second side must wait for a maker. The weakened poll then forked in four runs of four (three at 7 members, one at 9), and the real one in neither scenario at 7 |
| `askers` | As strict. It is shorter than the original, but fails at 90% of the uplink, long before a halt. With pacing removed it failed at 7 members. `worst-order` has the same attack for two lookaheads |
| `key-updates` | As strict. It allows half a core, where the original timed a block's check. With the charge for raw bytes removed, the target used 2.3 cores and the scenario failed |
| the client's swapped certificate | Stricter: five kinds of liar, and the true bytes must arrive, where the original also took an error |

## The laboratory
| what changed | verdict |
| --- | --- |
| the 10 s of `wipe-waves` | **It was not enforced; mended.** Members were asked in turn, and any "yes" counted, however late. So a run at 120 passed with 13.8 s. All are now asked at once, and no answer counts after the deadline. At 120 members, on a busy machine, the slowest of ten waves then took 2.6 s. The run with 13.8 s must count as a miss, since it cannot be told whether the members or the asking were slow |
| the limits of `lab/check`, and the times for rejoining and resuming | Unchanged |
| the claim `Misled` | **Too wide; narrowed.** A wiped member that hears only a quorum which is behind cannot know what it served before. That is inherent, and only the two fork scenarios claim it. But it was also excused for going back on what it had served since |
| ballots excused after a `resume` | Inherent. Only a resumed member's earlier ballots at that height are excused. Headers, shares and values are still compared |
| waits that go by `WorstHeight` | **Looser at small sizes; inherent.** The formula is the same, but the product's worst height went from 12.1 to 23.5 s at 7 members, and from 63 to 81 s at 40. At 120 it fell from 380 to 256 s. The 5 s between rounds is unchanged |
| `repeats` | The same counts at 7 members, and more at 120. At 40 some scenarios repeat twice and not three times, since blocks are longer |
| `cancelling` | It had lost one of its nine blocks at 7 members; **restored** |
| `ExpectHalt` | It excuses one more trip only if the lab adds a delay. On the old network it is the same |
| `pause`, `flap`, `full-disk`, `slow-disk` | As strict. They aim at the votes as before, and those now come later than a height's start |
| `MidBlock`, `ExpectVoting` | Stricter. A missed moment is tried again and then fails the run, and a rebuilt member must vote at the next height, not the third |
| `live-damage`, `bit-rot` | New. Members lose different records, since nobody could repair one that all had lost. Their limits were checked in turn, as that of `wipe-waves` was; that is mended below |
| the worst order, once a lookahead at 120 | **Looser; inherent.** Version 1 bounded the faulty turns of any three heights. Now the order is random, and worst heights in a row would stall the beacon. They are only unlikely |
| the attackers | As hard, as far as reading shows; there are more of them, and each must show its deeds. Attacks on previews and relays went with those. `hurried` does not notice the loss of tickets, but two tests of `order` failed without them |
| `bias --rigged` | Stricter than a fair order, since a colluder is first at every height. The controls need it. It was not run for this check |

## The packages
| package | verdict |
| --- | --- |
| `schedule` | **Looser, and it hid flaws.** A sweep of 180 settings had shrunk to ten defaults. It is back for one worst height. Its two other demands fail: see below |
| `order` | Two waits had doubled without need; **restored** to 5 and 10 s. The tests of locks and of tickets fail when those are removed. A test that a member which is behind does not say that it votes was dropped, since `status` now reports that apart |
| `agree` | The simulation had fallen from 60 schedules to 30; **restored** |
| `reveal` | The reserve had grown to 10 of the 12 rounds that two tests seal, which left one weak and one failing. Both have 8 rounds beyond the reserve again |
| `store` | Stricter: torn sectors, a cut during recovery, up to 20 injuries and not 3. Without the sync of a table, three power-cut tests fail. Dropped tests were of the old engine |
| `mesh` | As strict. The old allowance's test has successors through `member.Run` |
| `api` | Stalled readers are as strict. `FuzzRequest` and `TestAFullQueueDelaysNoRound` are stricter |
| `mirror` | `TestDamageIsFetchedAgain` is not skipped, and also forbids fetching what is sound. That a scrub finds damage is now tested in `store` |
| `monitor` | As strict, but for allowing 11 heartbeats in five minutes where it wanted 10 |
| `cmd/tallyglass` | `moveAMember` is the same test. `audit.txt` gets its missing shares from a liar, not by pruning, which the tests of `audit` cover |
| the alert `TallyglassNotVoting` | It fires after 5 minutes, not 15. It no longer fires for a member that has its record but is behind; `TallyglassMemberMissing` does, after an hour |

### What the old sweep of the schedule finds
Both are calculated, with the model in `schedule_test.go`, and neither touches the default settings.

- Some settings get no warning from `genesis`, yet their buffer runs dry more often than the 2^-50 a block that the defaults
  meet. It is 2^-4 to 2^-19 at a period of 20 ms, 2^-13 for 40 members at 500 ms with one round an epoch, and 2^-39 for 120
  members at 500 ms. The likely cause is that `keepsUp` allows for faulty proposers, but not for faulty makers.
- With a period of a minute, up to 7 members are warned about the block size that was derived for them.

### What was done about these
- The schedule now allows for faulty makers, and leaves a block's span of slack. The whole sweep is back, and passes.
- A member now notes a height only once its block has been spread. A healthy height at 120 members is then open for about 5 s in every 60,
  and not 20. The original script passed 6 runs of 6, unchanged, at its 7 members. It remains true that f + 1 members who lose their records
  while one height is open stop agreement until one is resumed.

## Faults planted in the wiring
Eight such faults had once passed every test together. Each was planted alone.

| fault | the test that failed |
| --- | --- |
| values are revealed 1 s early | `TestServicesRevealOnTimeAndNoSooner` |
| the same, but by the clock that `member` hands over | **none**; now `TestNoShareLeavesBeforeItsRoundIsDue` |
| a member that is behind says "no more" | `TestWhoSaysThatThereAreNoMoreRounds` |
| shares take the bulk lane | `TestSharesTakeTheFastLane` |
| answers are not limited, or not paced | `TestAQuestionIsDroppedUnlessItsAnswerHasRoom`, `TestLargeMessagesArePacedByTheUplink` |
| a member exits on damage | `TestARunningMemberRepairsDamageAndGoesOn` |
| two fields of a message change places | `TestEveryMessageHasItsFrozenBytes` |
| a renewed certificate is ignored | `TestARenewedCertificateIsServedWithinAMinute` |
| a route is missing from `openapi.yaml` | `TestTheRoutesAreTheDescribedOnes` |

## A second check, of the last edits
Another reader, who had written none of them, checked the edits that came after the first check.

| what changed | verdict |
| --- | --- |
| when `wipe-waves` counts a height as under way | **Stricter on the promise, and looser on one demand that was never promised.** A height now counts from the end of its spread, which is 18 s after its start at 120 members. So fewer waves are excused from the 10 s. Those waves no longer demand the block before the next wave, which could leave 21 s for a healthy height that takes 23. The next wave, or the scenario's end, still demands it |
| `slowDealer`, in the test that a cheat is named | **The same demands, on an easier workload.** One honest dealing is delayed, so that a maker needs the cheat's. The test thus no longer asks that a cheat be named when its dealing comes too late to be used. Such a dealing is never checked, and does no harm. The test passed 8 runs of 8 with the delay, and also without it |
| `TestTheServiceEndsWhenItsEngineDies` | **It was looser; restored.** Starting only three members rightly makes the doomed one vote, but the edit dropped the demand that the others decide without it. The fourth now starts afterwards, and they must. It passed 60 runs of 60, and fails if the engine's death is ignored |
| the partial sweep of the schedule, which was removed | **As strict.** The sweep that stays has the same 180 settings and every demand of the other, and two more |
| the bound on the lookahead at 120 | **Looser.** It followed the product from 5 minutes to 5 min 10 s, then 6, then 7 and then 11. A third reader checked the last step. The lookahead is 9 min 32 s. That meets the requirement of 11 minutes, and misses the aim of 5. The bound is now the requirement itself, so it hides no broken promise, but it leaves 88 s for unnoticed growth. `TestThePagesQuoteTheDefaultTiming` would notice that. The demand that it covers 39 faulty members in a row is unchanged |
| the spacing of `worst-order`, `just-in-time` and `everything`, checked by the third reader | **Looser, and not inherent.** Their code is unchanged, but they rig one height in each lookahead. At 120 members that is now every tenth height, where it was every seventh, so nine ordinary heights win time back, and not six. `worst-order` had just failed because six won back too little. A pass at the new spacing therefore does not show that this failure is mended. The 196 s that were added exceed the 91 s for which the buffer was dry, so the old spacing should pass too (calculated, not run). A spacing of the worst height plus two blocks restores it, and **the scenarios now use that**. `different-blocks` still rigs two heights in a row, and is as strict |
| `pollsNeedColluders`, in the simulation | **Looser; inherent.** Colluders leave if at most 2f honest members have records. More than f are then faulty, and a poll needs 2f + 1 answers. The excuse never applies to the script that stays within f, nor to a long stall, and a full recovery is still demanded. But such a run does not show that the runbook's steps work while colluders stay |
| `flip`, in the outside checker | **Looser; inherent.** Each mirror is now hit in its own third of a file. If all three lost one record, and every member then lost its disk, no copy would be left. Members are hit as before, and no verdict changed |
| the limits of `live-damage` and `bit-rot` | **They were not enforced; mended.** All members are now asked at once, and no answer counts after the limit. Both pass at 7 members, and `live-damage` fails if its limit is cut to 2 ms. Neither was run in this form at 120 |

The same reader looked for attacks on the last changes to the product, and found none. This was by reading, but for the one run that is named.

- **The waves** (`agree.mayCheck`). Time without a quorum now counts towards checks. So after a long halt, every colluder can have its one block checked out of turn.
  That is at most 39 checks, and needs more than f faults first.
- **A shown decision** (`order.showDecision`). Colluders can make every member send it, but only once a height and to 16 peers. They cannot suppress it,
  since only an honest member's own vote counts as its vote.
- **Shares on a new link** (`reveal.Service.Linked`). It does what the peer could have asked for, is charged to that peer, and sends only shares that have left already.
- **Preparing an epoch twice** (`reveal.Service.load`). The two attempts share only what they read. The race detector found nothing in 200 loads with short waits.
- **The blank signing record.** Only a record with every field empty takes version 1's bytes, and a used record of version 1 is refused.

## A check after the speed work and the handovers
A reader who had written none of the changes read the differences in the existing tests and in the laboratory since commit d41ea34.
A verdict rests on reading, unless it names a run or a planted fault.

### Tests that had become weaker
| what changed | verdict |
| --- | --- |
| `TestATipNeverComesWithoutTheSealBeforeIt` | **It could no longer fail; restored.** The seal had moved to the end of a block's record, but the test still overwrote the start. With the check of the seal's place removed, the whole package passed. Now this test fails |
| `TestNoChangedByteIsStored` | **Looser than it had to be; narrowed.** It took "unknown committee" for any changed byte of a block, and that answer blames no liar. It now does so only if the byte is in a committee's hash. A product that excuses false shares and seals passed before, and fails now |
| the memory limit of `flood` and `garbage` | **Looser; restored.** It followed `member.MaxMessage`, which gained room for a handover. That added about 300 MB at 120 members. Both pass under the old limit at 7 members. They were not run at 120 |
| the test of a link's TCP options | It had moved from the side that accepts to the side that dials. It now checks both |
| `TestPartsOfTheWrongLengthAreMalformed` | An epoch that is one byte short had been dropped, since it fits a smaller committee. It is back, and the check of its certificate must refuse it |
| the referee of the bias control `drop` | It counts who sends it shares, so it must never turn quiet, and now it cannot. No harm was seen: at a period of 150 ms it heard every honest share of 420 rounds, before the change and after |

### Other changes
| what changed | verdict |
| --- | --- |
| quiet members, in the old scenarios | As strict. `chaos` and the outside checker keep readers at every member unless told otherwise. The old tests of `reveal` now have quiet members, and pass with readers at all of them too. `TestNoShareLeavesBeforeItsRoundIsDue` still fails if the clock is a second fast |
| the simulation's readers, and its script `lock alone` | **Another workload, which hides no failure that we could find.** Only a third of the seeds keep all members active, and every 25th has the new script. With both changes undone, seeds 1 to 200 passed |
| the simulation's flaws, and its rework for handovers | The refitted flaws are the same flaws. Eight of the nine old ones are still found, the last by seed 170. The search for `hidden-holes` was stopped after 210 s on a busy machine without finding it, so that one is **not shown**. Schedules with handovers turn an old signing record into a lost one, and so do not test the first |
| the new load generator | As strict. Wrong, stale and missed answers are judged as before, and the grace is still 5 s |
| `chaos` and `check`, reworked for handovers | As strict. What is new applies only to scenarios that change the committee or have few readers. Those with changes have no witnesses |
| `thieves`, which now excuses a halt | Looser; inherent. The script pauses f + 1 of the new committee, and is excused only if that committee has rounds to open meanwhile |
| a rebuilt record is confirmed by q − 1 answers, not q | The test follows a change of rule H9, and is as exact. It rests on the asker not being one of the f + 1 members who left for good |
| the client's tests | Looser; inherent. One check of the spare is allowed, and a request that lost may last 15 s. If the first comparison of lineages is not skipped, only counts of handshakes and dials fail, and one test that silences every mirror with a handshake never ends. "Bad servers cost less than a second" is demanded only of a new client. A running one may take 13 s to find the one good server of six |
| the API's tests | As strict. The test of a broadcast to a full socket has moved, and now runs through a real server |
| `TestNoWriteFollowsOneThatFailed` | As strict. The failed sync now comes after the write has returned, and the test still demands that a power cut loses nothing |
| the fuzzing stage | It excuses only a bare "context deadline exceeded" that names no input. Three kinds of real failure, fed to it as text, still failed it |
| `bench` | It no longer watches every member by default, so its costs compare with older ones only if it is told to. It still reads every round back from each member |

### Why `quiet-pause` failed once
The test was wrong. It asked node-6 for round 25 at the due time, and demanded that this wake the member. But node-6 is the first opener of round 25,
so it gets every share although it is quiet. The answer took 1 ms, which shows that it had opened the round already. A request for a stored round wakes nobody, by design.
With the request delayed by 100 ms, the old test failed in the same way on a sound product.

The reader now asks for the next round too, which nobody can have, and the member must be active 200 ms later. The demand on the first request is unchanged.
This test passes with the delay, and fails if the API does not tell the member of readers. It cannot tell which request woke the member.
So `TestWhichRequestsCountAsReaders` checks each kind on a clock that stands still, and fails if a request for a round that is due and lacking wakes nobody.

## A check by the author of the outside checker's new promises
This reader had written none of the product and none of the changes below.

### `quiet-pause` (f28598d): as strict, but only together with its new unit test
The old demand was wrong, since a request for a stored round wakes nobody. The scenario alone now asks less in two ways. Its second request wakes the member
whatever the first does, and it reads the gauge after 200 ms and not at once. The first loss is made good by `TestWhichRequestsCountAsReaders`. We changed the API so that
only a request for a round that is not yet due counts as a reader, and that test failed. The second loss remains, but the limit on the reader's wait is unchanged, and that is what a client sees.

### Rule H9 with q − 1 answers (8840c97): the argument holds, and the threshold is exact
The assumption is that f + 1 members leave a committee for good, so at most q − 1 of its seats can still act. The asker holds one of those seats, because a member that
polls there has not left for good. That leaves q − 2 answers. The assumption has not grown: a member that can be led back was never one of the f + 1.

The argument needs one thing that the old threshold did not: **a thief of the asker's own keys must not be able to answer it.** `receivePollReply` does not check that. It holds because
a member neither dials nor accepts its own link key (`roster.Links`), which we checked by reading. The model takes it for granted.

| planted fault | what failed |
| --- | --- |
| q − 2 in the model | All three small cases with leaks, among them the one with waiting keys, whose count of liars the commit lowered |
| q − 2 in the product | Both tables of `poll_test.go` |
| q in the product | Both tables, and the new test of records that were lost in waves |

At six members q − 2 is 2f + 1, as it is at 120, so the model's standing case "2f+1 answers confirm a record" is the test of q − 2.

### Other changes since f0929ff
| what changed | verdict |
| --- | --- |
| the restorations of f2fc80c | Each is stricter than what it replaced |
| the stamps' colluders and `offer`, after admissions came in (f1ab365) | As strict. The colluders admit every batch, and still sign only the cheat's. `offer` supplies an admission, so the old tests reach the same rules |
| the model of stamps (21b5ca9) | Stricter: any number of old disks, in turn. The weakened rule "one pass" is now caught by a story at six members, and not by a search. "No comparing" moved to the large cases, where we saw it caught |
| the flaw `handover-lasting-links` (15ce31b) | The same flaw, on a renamed line |
| the model's renewal with members that are not eager (ecf7548) | **A case was dropped, and no reason was given.** It did not finish in 7 minutes on two cores, which is probably why. So the model covers handovers only with eager members, who never have an old record |
| the client's `AdjustTransport` (094b8cd) | The old tests are as strict, but **the new ones do not test their wiring.** The helper wraps the dialler in `inTurn` itself. With `inTurn` taken out of the real transport, the whole package still passed |
| the live test of TypeScript, and the page's test (fc243ba) | As strict. The first gives its draw 14 s and not 10, for the stamp. Neither is a limit on the product |
| `thieves` (122411a) | Stricter. Its halt is excused only from the new committee's first round |
| the tests of resume, restore, the monitor and early batches, up to 353924b | As strict or stricter. They gain a demand, a field or a copy that ends a race |

The outside checker's rule `http` changed too, by this reader, so **that change still wants a check by somebody else.** It let no cache keep a short range. A range that ends where a handover
changes the length of rounds is short for ever, so exactly that one is now allowed. A doctored range that ends at any other handover is still caught.

## The scenarios for handovers, which their author changed after failures
A reader who had written neither the scenarios nor these changes read all three. No limit and no seed had been changed.

| what changed | verdict |
| --- | --- |
| 77ea58d: `censors` no longer watches the keys whose seed it has destroyed | As strict. The watch looks only for that file, so it could tell nothing about these keys. All other keys are watched as before, those of the same machine too |
| d38abda: `thieves` excuses a halt that its own pause causes | **Looser than it had to be; narrowed in 122411a.** The excuse began with the pause, although the old committee still had a quorum and rounds to open. It also applied if the pause ended up to a period before the new committee's first round. Now every round before that one must be on time |
| d38abda: small clusters get twice as long before round 1 | **A change of timing, which is kept.** It falls before the first fault and leaves runs at 120 members alone, and no promise says how soon a new chain can begin. But it works around a fault that remains: `devnet.Warmup` gives too little time if the period is short |
| a455497: newcomers may be picked to leave | As strict, but another workload, since the same seed now picks other members. As many leave as before, and some may now be removed before their first round |
| a455497: the halves of a split are drawn at random | As strict. They are drawn until neither has a quorum of any committee with rounds to open, and the halt is still demanded |

## A range that ends where the length of rounds changes
`c87fff0` lets the outside checker accept a cached range that is short, if it ends where a handover changes the length of rounds. The specification says that such a range is final,
and it can never grow. The exception is no wider than that, and a new doctored record shows that a range which ends at any other handover is still refused.

## A check after registration, the accounts and the one fetcher
A reader who had written none of the changes read the differences in the existing tests and in the laboratory since commit bcfa001.
Most of what had become weaker was not an edited limit. The product had changed under a test, which then passed with its fault planted.

### Tests that had become weaker
| test | what was wrong, and what was done |
| --- | --- |
| `TestColludersSlowThePastByLessThanHalf` | It had been given a link of 100 Mbit/s, because it failed on the endless one. Honest peers fill such a link by themselves, so it passed even when slow peers were not charged for their time. **The endless link is back.** The fetcher then failed, with 3.0 s against 1.05 s, since its last pieces waited for silent peers. It was mended, and takes 1.3 s against 0.7 s |
| `TestDamageDoesNotWaitForThePast` | Its text was the same, but the new fetcher leaves room for shares while it fetches openings. With damage not urgent at all, the whole package passed. Newer shares are now in the way too |
| `TestTheNextEpochToBeOpenedIsFetchedFirst` | One request for the whole past satisfied it. The epoch must now be asked for apart from older ones |
| `TestAServerThatDripsLosesItsPlace` | Servers are now asked in random order, so it found its fault in 4 runs of 8. It makes eight tries, and found it in 6 runs of 6 |
| an answer that nobody asked for | The unasked copy had the same bytes as the true answer, so taking it did no harm. It is now nonsense |
| `TestMisshapenRecordsAreRefused` | A short tip was refused for lacking its claims, whatever its length. The claims are now stored first |
| the size of an answer | The tests of the old routes' limits had gone with those routes, and nothing tested the new limit. `TestAnAnswerStaysWithinItsLimit` does |
| the browser's tests | Three demands had been lost, and are back: a false stamp does not tell an organiser that a draw is registered, a private list's proofs fit in a link, and another draw's receipt shows nothing green |

Each of the first seven now fails with its fault planted. No fault was planted in the page.

### Other changes
| what changed | verdict |
| --- | --- |
| the fetcher's `TestSimulation`, over the same link | As strict. Its hundred seeds pass on the endless link too, where all three of its times are shorter |
| the tests of the mesh and the inbox | As strict. The restated limits equal the old ones. They fail if work is not charged, if memory is undercharged or not given back, or if nothing is refunded |
| the mirror's test of a withheld tip | As strict. It failed 5 runs of 5 when a seal was stored at once |
| the live tests of TypeScript, on a quicker chain | As strict for kills and halts. Their blocks have one epoch, and the live test of handovers still has four |
| `draws-silent`, for `stamps-silent` | **Looser in one way.** Plans are owed only from four periods after members fall silent, where stamps were owed at once. Until then a mirror may hand a claim only to silent upstreams, which costs a block |
| the other scenarios of draws, for `double-stamps` | Stricter in crashes, lost disks and look-ups. But none had colluders who press second plans across a handover. The new `draws-handover` has |
| the browser's test by keyboard | Looser. It allows 30 presses of Tab and not 20, fills its two dates directly, and no longer saves the key |
| the tests of the old stamps, of paced dialling, of `/v1/holdings` and of version 1's blank record | What they tested has left the product |

The first run of `draws-handover` broke the promise that rounds are on time: they fell 39 s behind, although no gap was over 2.5 s. Its logs were not kept.
In the same minutes an unrelated member on that machine fell 37 s behind the wall clock, with no long gap on the monotonic one. So the machine's clock
probably jumped, but that was not proved. The scenario was not changed, and the six runs that were made to find the cause all passed.
