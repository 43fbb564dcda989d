# AO1: resume let a chain be made twice

**State:** fixed. **Found by:** a tester. **Test:** `TestMembersThatLostEverythingCannotBeginTheChainAgain`, `TestStatusAdvisesNoResumeAtTheFirstHeight`

**How it showed.** Every member of four came back with only its keys, beside a new mirror. `status` asked for three resumes at height 1, each succeeded, and round 1 got a second value.

**Cause.** At height 1 the command demanded a mirror, and took one that held nothing for a sign that the chain had not begun. A mirror that copies from emptied members holds nothing either.

**Fix.** Nobody can resume at height 1, and `status` does not advise it. A chain that has no block has nothing to lose by a new ceremony.
At a later height, old folders beside old mirrors could mislead the command in the same way ([U1](U1-resume-on-old-folders.md)).

**Cost.** If more than f members lose their records before the first block, or say so, the operators must hold a new ceremony. The first test had demanded that an empty mirror be enough, and now demands a refusal.

**What was run.** The tests were seen to fail without the fix. On real processes the story gave two values once before the fix, and none once after it. Its control, in which the mirror keeps its folder, passed before the fix.
Another tester read the changed test, and found it stricter than before.
