# Nobody is trusted for a place in a list

A mirror that starts knows nothing of the present. Retired keys sign as well as those in office, and an old folder is on time by a slow clock.
So it must take somebody's word, for what it stores ([J9](bugs/J9-empty-mirror-first-lineage.md)) and for what it calls the latest ([S3](bugs/S3-wrong-clock-at-start.md)).
It now takes that of over half of its list, or of an upstream that its operator has pinned. The guide asks for 2f + 1 upstreams, which is 79, and a pin.

## The options

| whose word | a thief or liar needs | it cannot start if | verdict |
| --- | --- | --- | --- |
| whoever answers within a second (`a16f3d4`) | one upstream, while the rest are slow | all 40 are down | It gives wrong answers. |
| the first upstream, or a majority (`bd7d54a`) | the first place | the first and half of 40 are down | It gives wrong answers ([b1](bugs/b1-first-upstream-trusted.md)), and stalls too ([KB12](bugs/KB12-one-dead-member-stalls-a-mirror.md)). |
| a majority alone | 40 of 79 | 40 are down, or the mirrors list each other and all restart | Those would wait for each other for good. |
| **a majority, or a pin** | 40 of 79, or the operator's own machine | the pin and 39 others are down | Built. |
| as that, but a folder that is on time needs only one | an old folder, a slow clock and one upstream | | This is S3 itself. |

## Why a start cannot rest on one unpinned upstream in 40

Take two worlds. In one, A is honest and the other 39 are dead. In the other, A has retired keys, and the 39 are honest and cut off.
The mirror gets the same bytes in both. If it serves in the first, it serves a forgery in the second. So P22 holds for a running mirror with 40, and for a starting one with 79, or with a live pin.

It does not help if all answer. Let B be honest but behind, and A a thief who has forged both the past and what follows. That gives the same bytes as an honest A beside a B that has forged only the past.
We weighed taking a block once every upstream has answered, says that it is up to date, and shows no rival. But an honest mirror that hears only liars says that too. And a liar can defeat the rule by keeping silent, so it would promise nothing more.

## A pin that contradicts the store

It ends the mirror, unless over half of the list shows the store's lineage within 5 s. Those that fail are asked again meanwhile. A pin that has been outvoted so is only logged, until the next start.
To end at once would let one machine overrule four. Never to end would leave a fooled mirror serving, though its own member says so.

## The released tests

Each has its bad upstream first again.

| test of `a16f3d4` | now |
| --- | --- |
| `TestAMirrorKeepsToItsLineageWhenAnUpstreamHasAnother`, `TestAnEmptyMirrorChoosesNeitherOfTwoLineages` | They pass with their lists as released. |
| `TestAnEmptyMirrorTakesNoForgedPastFromItsQuickestUpstream`, `TestAnEmptyMirrorHearsEveryLineageBeforeItStoresAnything`, `TestMirrorsFollowHandovers`, `TestBadUpstreamsDelayNobody` | As released, their one honest upstream is no majority, so the mirror serves nothing, true or forged. That is the cost. With it pinned, or with a majority, they demand all that they did. |
| `TestAHaltIsToldFromBeingBehind` | As released, it passes only if the mirror gets the seals before the test's clock makes it late. After that, one of two is no majority. So the honest one is pinned. |
| J9's own, whose honest upstream takes a minute | It wanted the true round from a server that never gives it in time, so it could never pass. `TestAMirrorThatHearsOnlyItsFirstUpstreamTakesNothing` has its list, and demands that nothing be served. |
| `TestAMirrorEndsWhenAnUpstreamThatItHadNotHeardContradictsIt`, and half of `TestAMirrorThatWakesBetweenTwoLineagesEnds` | They began by having one upstream of two fool the mirror, which it no longer can. The first now fools it with a list of thieves alone. |
| `TestAnEmptyMirrorTakesNoHandoverThatALaterSealContradicts` | The mirror takes nothing, and waits where it ended. |
| `TestAnUpstreamThatWasDownCannotEndAMirrorThatIsUpToDate` | It passes with the honest one pinned, without which the mirror would not start. |

## The cost

- An operator must add `pin` at the upgrade. Without it, a mirror starts only while over half of its list serves. Mirrors that mostly list each other, and pin nobody, never start after they have all been down. They log why.
- A list of 79 doubles the standbys, each of which has a few waiting requests. The mirror is still a reader at only three.
- The benchmark's mirrors now have 79 upstreams too. Earlier figures were taken with 40, which `--upstreams 40` gives.
