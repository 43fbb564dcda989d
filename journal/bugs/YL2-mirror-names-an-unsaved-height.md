# YL2: A mirror named a followed height before it had saved it

**State:** fixed. **Found by:** CI. **Test:** `TestAMirrorSaysThatItHasFollowedOnlyWhatItHasSaved`, `TestRestoredMembersDoNotVoteWhileTheirMirrorIsDown`

**How it showed.** The second test kills a new mirror as soon as it says that it has followed a block, and restarts all members. Under the race detector, they once never voted again.

**Cause.** The mirror set the height and then wrote its file. A kill between the two leaves 0 there, and since [WL1](WL1-every-listed-mirror-emptied.md)'s fix, members wait beside a mirror that has followed nothing.
The failed run's folder was gone, so this is inferred from its times. The first test showed the gap at once.

**Fix.** It writes the file first.

**Cost.** The height is named one flush later.
