# DR7: A resume that was enough for a fork was only warned of, and in a split not even that

**State:** fixed. **Found by:** a review. **Test:** `TestAResumeThatMayBeEnoughForAForkIsRefused`, `TestEveryRecordIsLost`

**How it showed.** With one of two resumed members cut off, the third resume at 120 got no warning. `--yes` passed a warning, and one that arose during the question was ignored. A tester also resumed one member at two heights in a row.

**Cause.** The count went by what linked members say, so unknown was taken for not resumed. And a warning was only text.

**Fix.** A member that is not heard from counts as resumed. The command refuses, also after its question, unless it has `--risk-fork`. It notes each resume in the key folder, and treats one at a neighbouring height alike.
The flag must exist, since colluders can claim resumes or fall silent, and a loss of all records would otherwise end the chain.

**Cost.** Most real resumes need the flag: all at 4, 7 or 10 members, and at 120 all but two, less one for each absent member.

**What lost.** The review proposed that the monitor remember who had resumed. That forgets at a restart, and never hears of a resume on the far side of a split.

**What is left** of [U1](U1-resume-on-old-folders.md). No program can check the readers' numbers, or whether a member took part in a later height. Within the allowance such a resume is harmless, and beyond it the operators have chosen the risk of [M1](M1-old-disk-fork.md).

**On real processes.** Four of six members lost their records, two resumed, and one of those was killed. Before the fix, a third resume with `--yes --ignore-claims` passed with no warning. Now all three are refused without the flag.
