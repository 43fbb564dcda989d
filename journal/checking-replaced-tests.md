# Checking the tests that were replaced after `a16f3d4`

Final handovers, the one hearing, the rule for unreadable files and the importer each reversed a rule that tests held in place.
Such a change can hide a bug by easing a test. So somebody who wrote none of them listed every test name that had gone, and read the changes to
tests, `lab/`, `.ci/` and [the promises](../docs/PROMISES.md). The page's tests were compared by their names and removed assertions only.

## What was eased, and is restored

| what | the easing | now |
| --- | --- | --- |
| The judges of P37 and P55 | Any three bad mirrors of six excused a call, even if they answered every hearing. P55 was not judged in the one step that is meant for it. | Only mirrors that cannot confirm count. One record has 147 checks of P55 where it had 106, and all pass. |
| `TestAMemberThatWasCutOffEndsOnceHonestPeersContradictIt` | Its 3 s had become a minute. | It has 3 s. |
| `TestBadUpstreamsDelayNobody`, `TestMirrorsFollowHandovers` | The honest upstream was moved to the front, where it is trusted. | Each is also played with a bad one in front, beside a majority. |
| P6 and P55 | Each promised more than a test or the code gives. | P6 names a frozen clock. P55 needs its majority at any time, since a client without streams is never on time. |

`TestBadUpstreamsDelayNobody` also failed 3 of 8 times on busy cores. A starting mirror now often copies its first block in one piece, which the counter
of rounds does not show. The test counts the ten rounds after that block.

## What stands

| what was replaced | verdict |
| --- | --- |
| Tests that took an unreadable file for a lost one | The new ones are stricter, since they cover every file and compare its bytes. With read errors taken for absence, those of the store and the record fail. |
| Tests that signed two lineages by hand (AQ5, UG1, CM9, F4, UC1), and seven more of a replaced handover | A safe resume can no longer cause that state. Real resumes of real processes replace them. |
| Tests of a member's and a mirror's comparisons | Their stories go on, but where a server ended it now waits, or follows enough confirmations. With one confirmation taken for enough, all six that were tried fail, two of them the client's. |
| Other tests of mirrors, and one of `audit`, with the honest upstream first | They are weaker by design: a mirror that starts needs its first upstream or a majority. |
| Known bugs that no design can mend (M1, S3, KL2, the rest of G3) | Each asserts both sides of its bound. |
| A new client's second, beside silent mirrors | It holds with one confirmation. By default it is 3 s when half are silent, which is P37's recorded cost. |
| Clients' tests of draws beside mostly bad mirrors | They keep their limits with one confirmation, and the default has tests of its own. |
| Deadlines for a change of members, in the scenarios and the simulation | Each gains one block for each change. No seed or workload changed. |
| The newest seal's cache header | The old assertion moved to an older seal, and a new test holds the exact boundary. |
| 45 cases of word lists | 139 cases check every entrant and every row that is left out. |
| CI's three batches of scenarios, and the fuzzers | The runs, seeds and core-seconds are the same. 22 runs have about a second more to warm up. |
| `TestAMajorityThatLiesAboutTheTimeCostsOneHearing` | It is new, and was eased before it landed: rounds 4 to 6 may be 2.5 s late. That is within P30. |
| P1, P13 to P15, P19, P20, P22, P24, P28, P37, P40, P63, P70 | Each is reworded as the design allows. |
| P56 and P58 | The design did not name them. P56 follows from P55. P58 no longer binds the unused columns of an imported file, which follows from binding one plain list. |

The check's own wrong guess was a stall. A mirror beside a majority took no block in 30 s, but the test's upstreams confirmed only the lineage, and a mirror asks for seals.
