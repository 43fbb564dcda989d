# b1: A mirror believed whoever was first in its list

**State:** fixed. **Found by:** a review. **Test:** `TestAnEmptyMirrorTakesNoForgedPastFromItsQuickestUpstream`, `TestAMirrorThatHearsOnlyItsFirstUpstreamTakesNothing`, `TestAFirstUpstreamDoesNotOutvoteFourHonestOnes`, `TestNoOneUpstreamEndsASoundMirrorBesideFourHonestOnes`, `TestARestoreTakesNothingFromOneServerOfThree`

**How it showed.** The released tests were run with their bad upstream first, as it had been. With retired keys, it had a forged round served beside an honest upstream 100 ms away. It also ended a sound mirror that had four honest ones.

**Cause.** The fix of [J9](J9-empty-mirror-first-lineage.md) took the first upstream for the operator's own member. The tests were then reordered to fit.

**Fix.** Only `--pin` gives trust, and no pin ends a mirror against a majority ([the options](../pins-and-lists.md)). A URL that is listed twice counts once.

`restore` had a twin: after 2.5 s it took the word of whoever had answered. It now needs over half of its servers, and otherwise fails after a minute, and says why. One that lacks the newest block still confirms it by naming its committee.
`audit` and `export` already needed a majority, and a relay runs the mirror's code.

**Cost.** A mirror's is in that entry. A restore from one live server among dead ones must be run again without them.
