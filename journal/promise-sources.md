# Where each promise came from, and what checks it

[The list of promises](../docs/PROMISES.md) was drawn from the first user's *brief* and from the project's own documents. This index gives each row's source, as it was named when the row was written.
A new promise needs a row here too.

In the last column, **record** means that [the promise check](../lab/README.md#the-promise-check) judges the row from what it recorded of real processes under faults.
Anything else names the test that must cover the row, or the rest of it.

| | source | checked by |
| --- | --- | --- |
| P1 | Brief | record; with colluders, `lab/sim` and `tallylab chaos` |
| P2 | Brief; `client` | record |
| P3 | Brief | record |
| P4 | Brief; SPEC 10 | record |
| P5 | Brief; SECURITY | record |
| P6 | OPERATING; SECURITY | record for changed bits and replayed states; `go test ./internal/mirror/...` for other lies |
| P7 | Brief | `lab/sim`; `tallylab chaos` |
| P8 | SECURITY | `tallylab chaos`, the scenarios on clocks |
| P9 | Brief | `tallylab bias` |
| P10 | Brief | record for absent members; `tallylab chaos` for liars |
| P11 | Brief | record |
| P12 | ARCHITECTURE; RUNBOOK | `tallylab chaos`, the scenarios on power and disks |
| P13 | openapi | record |
| P14 | Brief | record |
| P15 | Brief | record (no member holds proof against another); `lab/sim`, `lab/model` |
| P16 | Brief; RUNBOOK | record |
| P17 | RUNBOOK | record |
| P18 | ARCHITECTURE | record |
| P19 | Brief; `keygen` | record for `keygen` and `draw commit`; `lab/sim` for erasure |
| P20 | Brief | record |
| P21 | Brief; SECURITY | `tallylab chaos everything worst-order siege` |
| P22 | Brief; `mirror` | record for dead ones, one liar and strangers; `tallylab chaos`, the scenarios on upstreams, for the rest |
| P23 | Brief | record |
| P24 | RUNBOOK | record |
| P25 | ARCHITECTURE | record |
| P26 | OPERATING | record |
| P27 | Brief | `tallylab bench`; the record has a smaller load |
| P28 | `client` | record for a changed value; `go test ./client` for other forgeries |
| P29 | `client` | record |
| P30 | Brief | record |
| P31 | `client` | record |
| P32 | Brief; `client` | record |
| P33 | `client` | record |
| P34 | Brief; `client` | record for crowds of 600 and 1,500; `lab/load/crowd` for larger ones |
| P35 | `client` | record |
| P36 | `client` | record |
| P37 | `client` | record |
| P38 | `client` | record |
| P39 | `client` | `go test ./client`; `npm test` |
| P40 | js/README | record for a changed value; `npm test` for other forgeries |
| P41 | js/README | record |
| P42 | Brief | record |
| P43 | js/README | record |
| P44 | js/README | record |
| P45 | js/README | record |
| P46 | openapi | record |
| P47 | openapi | record |
| P48 | SPEC 10 | record |
| P49 | SPEC 10 | record |
| P50 | SECURITY | record |
| P51 | OPERATING | record |
| P52 | REGISTRY 3 | record; with colluders, `tallylab chaos draws-crashes` |
| P53 | REGISTRY 2, 3 | record |
| P54 | Brief; REGISTRY 5 | record |
| P55 | TRUST | record |
| P56 | `client`; README | record; with censors, `tallylab chaos draws-censors` |
| P57 | DRAWS 1 | record; `npm run test:live` |
| P58 | DRAWS 1 | record; `go test ./draw` |
| P59 | `draw` | `go test ./draw`; `npm test` |
| P60 | REGISTRY 3, 6 | `go test ./internal/registry/...`; `tallylab chaos draws-censors` |
| P102 | DRAWS 8, 9 | `TestProofsOfEntry`; `TestHiddenListVectors`; `TestAHiddenListNeverCallsANameAbsent` |
| P61 | RUNBOOK | record for renewals; `lab/check/blackbox` and `tallylab chaos replace-all` for motions |
| P62 | SECURITY | `tallylab chaos usurpers thieves` |
| P63 | RUNBOOK | `tallylab chaos renew-all`; `lab/sim` |
| P64 | ARCHITECTURE | record |
| P65 | OPERATING; SECURITY | record; under attack, `tallylab chaos siege` and `lab/scripts/floods.sh` |
| P66 | Brief; ARCHITECTURE | `tallylab longchain`, `lab/scripts/return.sh` |
| P67 | RUNBOOK | record |
| P68 | their help | record |
| P69 | their help | record |
| P70 | RUNBOOK | record for a few; `lab/check/blackbox` and `tallylab chaos all-records-lost` |
| P71 | RUNBOOK | `TestNoFileThatCannotBeReadIsReplacedOrTakenForAbsent`, for members and for mirrors; `lab/sim` |
| P72 | OPERATING | `TestOnlyAnOrderToStopEndsAServer` |
| P73 | CHANGELOG | `TestNoCacheKeepsWhatAResumeCanStillChange`; `TestNothingOfAReplacedSealIsKeptOrCalledImmutable` |
| P74 | RUNBOOK | `TestAResumeUndoesNoHandover`; `lab/model`, `lab/sim` |
| P75 | Brief; OPERATING | record for the last release's servers, at 12 members; `TestWhatAReleaseStoredOpensWholeAndGoesOn`; `TestAnotherFormatIsRefusedAndLeftAlone` |
| P76 | LISTS | `TestEachFileGivesItsRightResult`; `cmd/tallyglass/testdata/draw_asking.txt` |
| P77 | LISTS | `go test ./draw/importer`; `js/test/importer.test.js`; `web/test/lists.test.js` |
| P78 | CHANGELOG | `web/test/verdicts.test.js` |
| P79 | CHANGELOG | `web/test/clock.test.js` |
| P80 | GAMES 1 | `go test ./game`; `js/test/game.test.js` |
| P81 | GAMES 2, 4 | `TestAMatch`, `TestALateCommitmentIsRefused`; `js/test/game.test.js` |
| P82 | GAMES 3, 4 | `go test ./lock`; `js/test/lock.test.js` |
| P83 | REGISTRY 7 | record for honest offices; `TestEveryTrickWithTicketsGetsItsAnswer`; `js/test/ticket.test.js` |
| P84 | REGISTRY 7 | `TestABuyerRefusesAClosedOrUnsignedTicket`; `TestABuyerTakesASeriesOnlyOnceItIsRegistered`; `TestEveryTrickWithTicketsGetsItsAnswer` |
| P85 | REGISTRY 7; guides | record for faults of the servers; `lab/offices`; `TestTheStampDecidesAmongCopiesOfABatch`; `TestTicketsOutlastLostClaimsAndARestart`; `TestNoTicketLeavesUnsaved`; `TestACopyRegistersAndSellsNothing`; `js/test/original.test.js`; `js/test/live/tickets.test.js` |
| P85a | REGISTRY 8 | `TestEveryTrickWithPostmarksGetsItsAnswer`; `TestABuyerRefusesARetiredCommitteesPostmark`; `TestOneMirrorOfThreeCannotVouchForRetiredKeys`; `js/test/postmarked.test.js` |
| P85b | guides | `TestEveryOrderGetsOneTicket`; `TestAnOrderHasOneTicketThroughCrashes`; `TestAWriteThatCannotBeTakenBackGivesNoSecondTicket`; `TestNoPostmarkedTicketLeavesUnsaved`; `TestAnAuditShowsAHiddenOrChangedSlip` |
| P85c | PROTOCOL | `lab/model`; `lab/sim`; `tallylab chaos bad-postmarks` |
| P85d | PROTOCOL | `tallylab chaos postmarks bad-postmarks`; `tallylab bench --tickets` |
| P86 | REGISTRY 2, 7 | `TestAnIDIsVoidOnlyIfEveryChainSaysSo`; `js/test/ticket.test.js`; `cmd/tallyglass/testdata/guide_tickets.txt` |
| P87 | SPEC 10 | `TestACompactStreamHasAHeadAndThenCopies`; `TestACompactStreamWithNoRoundRepeatsTheNewest` |
| P88 | SPEC 8 | record for all but resumes; `TestATileWithAHoleIsNotServed`; `TestACacheKeepsATileOnlyOnceNoResumeCanChangeIt` |
| P89 | SPEC 14; SECURITY | `go test ./internal/lease/...` |
| P90 | OPERATING | record for changed bits; `TestRelays`; `TestARelayTakesNoForgedPastFromItsQuickestUpstream` |
| P91 | guides | record for rounds and dice; `go test ./internal/calls` for the rest |
| P100 | Brief; OPERATING | record |
| P101 | `client`; SPEC 14 | record; `go test ./client` for the last sentence |
| P92 | OPERATING | record for an upgrade from the last release, at 12 members; for the switch, `tallylab chaos upgrade` and `TestUpgrades`, where one program plays both releases; `lab/model` |
| P93 | SECURITY | `tallylab chaos bad-pieces`; `TestColludingRelaysCostAnHonestMakerNothing` |
| P94 | Brief; ARCHITECTURE | calculated by `go test ./internal/schedule`; `tallylab chaos worst-order --members 120`, which CI does not play |
| P95 | OPERATING | calculated by `TestLargeCommitteesKeepThePromiseOnAnOrdinaryLink`; `tallylab bench`, which CI does not run at those sizes |
| P96 | OPERATING | record for moves; `TestMembersJoinAndMoveWithNoEdit`; `go test ./internal/member/addresses` |
| P97 | OPERATING; RUNBOOK | `go test ./internal/ops/backup`; `TestABackupOutlivesARenewalThatIsNotInForce` |
| P98 | guides | record for the first sentence; `TestNothingFalseIsWritten`; `TestEveryFaultNamesItsFile` |
| P99 | evm/README | `evm/test` |
| P103 | OPERATING | `TestARetiredMirrorRefusesAFolderThatStopsShortOfTheEnd` |
| P104 | OPERATING | `.ci/run release` |
