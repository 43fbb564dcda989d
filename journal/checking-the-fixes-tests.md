# Checking the tests that the fixes changed

A review that wrote none of the changes read the tests, scripts and lab settings that changed from 5dc45173 to f2a1b3fa, and skimmed the new ones. It found none that hides a wrong answer. Some allow longer waits.

| change | verdict |
| --- | --- |
| The wait in `TestALiarThatIsAskedFirstChangesNothing` | As strict. It has the same conditions and final check. Its honest server now gives the lineage early, and every lie must still be refused. |
| LS1's wider symptom (5dc45173) | As strict. A lost renewal is the same stall, and a failure of the set-up does not match. |
| The simulation without `atOneAddress`; S3; mirrors' bad upstreams first again | Stricter. |
| M1, FO3 and G3 | Tests that passed when harm happened are now expected failures. |
| Mirrors' tests with a pin or a second honest upstream | They follow [the new rule](pins-and-lists.md), whose argument is sound. They demand less than `a16f3d4` did: one unpinned upstream in two no longer starts a mirror, even one that is on time. |
| A client's first read, with half of its mirrors failing | **Eased** from 1 s to 3 s, as the price of G3's fix. P37 allows that, but did not at `a16f3d4`. Most old limits are still checked with one confirmation. |
| A member's wait for `restore-from` | It follows a new rule: a restarted member does not vote while all those mirrors are down. The lab's members have `--risk-old-disks`, so few scenarios play that. |
| The relay's forged past, with 500 rounds for 380 | The checks are the same. The commit gives no reason, and the old form passed once. |
| `--risk-fork`, caching, closing times, lists, vectors and the page's rounding | They follow changed rules. The refusal of a resume has its own test. |
| The lab's 2f + 1 upstreams | They follow the guide. The cases with one honest upstream remain. |

## What was run

About fifty of the mirror's tests passed once under the race detector, on one core of a crowded machine.

Five were also run without their pins. Two passed. In three the mirror never served the round, true or forged.

All else was only read.

## Weak spots in the new tests

- The test of upgrades builds a release that needs modules which `go.mod` has dropped. It would fail offline with a cold cache.
- `TestNoOneUpstreamEndsASoundMirrorBesideFourHonestOnes` does not check that the thief was heard.
- The expected failures of KB14 and KB28 play a model, so no fix to the product turns them. They have since been replaced by tests of whole members.

## A second review, from 555a3440 to b2988e4f

| change | verdict |
| --- | --- |
| "asks every server again after a block" | As strict. Its old fixture required XS4. |
| "asks every server for its lineage once" | The same assertions, but its clock moved from round 30 to 15, so it no longer covers servers that are behind. Those are now asked again, and the old fixture failed one run of two. |
| `TestTheRoundOfADrawWaitsForAMajorityToo` | Its sleeps had been cut by mistake, and are back. |
| The weight `1e-7`; the live test's `--weight-column`; the rest | They follow changed rules, or are as strict, by reading. |

A later review, by reading, found three more as strict as before: the stand-in mirror of [UP5](bugs/UP5-members-outrun-their-mirror.md), the page's test that now answers the question about a repeated title, and `doctor`'s reworded warning.

## Three more, by reading, up to f2656505

| change | verdict |
| --- | --- |
| `client/archive_test.go` | Stricter. It is new since `bd7d54a`. Its burst keeps its 40 reads and its limit, and now meets three kinds of web server where it met one. |
| `mesh/largest_test.go` | As strict. The same limits moved into a helper, and KB16's expected failure is new. |
| `TestAServerThatLagsEndsNoWaitForTheOthers` | As strict, since only its name and words changed. But it sets a counter by hand, so it never showed how a mirror that is catching up is counted, which was XK1. `TestAMirrorThatIsCatchingUpHasNotAnswered` does. |
