# KB18: Beyond f faults, members can stay without signing records

**State:** open. **Found by:** a review. **Test:** `TestAMemberThatMakesNoBlockGetsARecordThoughColludersIgnoreItsPoll`, `TestAChainBeginsThoughOverAThirdHaveLostTheirRecords`

**How it shows.** Both cases take more than f faults, and both tests run the real ordering on a fake clock (P16, P70).

- One member of seven loses its record, and two colluders ignore its poll. Four blocks later they stop voting, and no height is decided. [The runbook](../../docs/RUNBOOK.md#members-stay-without-records-while-blocks-are-agreed) has the way out.
- Two members of four lose their records before the first block. The chain never begins, and `resume` refuses height 1. It has no round to lose, but needs a new ceremony.

**Cause.** A member votes again only once it knows that it has not voted at the open height. It learns that from 2f + 1 records, or by [helping to make a block](M4-shunned-member.md). In the first case it is too slow to help, and in the second there is no block.

**Why it stays.** Nothing was built, since both ways out give two values. With one answer fewer, colluders can clear a member that has voted, as `TestAPollNeedsTwoFPlusOneAnswers` shows.
And members that have lost everything wait at height 1 just as those of a new chain do, so a vote there could make every round again.
