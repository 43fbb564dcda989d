# UJ1: A member that was listed under another name counted itself twice

**State:** fixed. **Found by:** a tester. **Test:** `TestAMemberThatIsListedUnderAnotherNameCountsItselfOnce`

**How it showed.** A real member of seven listed two thieves, one honest peer, and a leaver's name with its own address, but not its own name. The thieves showed it a forged removal.
Once the honest peer had answered, it dropped its doubt, and it erased its true keys at its next start, in two runs of two (P19). With its address under its own name, it kept them.

**Cause.** The fix of [UK1](UK1-heard-out-list-confirms.md) added the member to those who agree if its name was not in the list. But its machine was among them already, under the leaver's name.

**Fix** (`member.Services.confirmLineage`). The member is added only if none of the agreeing names leads to it.

**Cost.** None.

**What was run.** The test fails without the fix, and passes with it. The tester played the case again on real processes with the fix, and the keys were kept.

A reviewer read the fix and found no way round it.
