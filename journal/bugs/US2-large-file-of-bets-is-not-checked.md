# US2: A large file of bets was bound unchecked

**State:** fixed. **Found by:** a tester. **Tests:** `TestBetsTooManyToImportAreCheckedAllTheSame`, `TestBetsThatAreReadAsTheyAreHaveTheDoubtsOfAnImport`

**How it showed.** With `--format text`, five million bets passed with a repeated ticket, numbers that the game lacks, and a footer.

**The cause.** Only an import checked bets, and it takes 128 MiB at most.

**The fix.** The list that is read as it is goes through the same check, in parts. [The design](../asking-before-drawing.md) has the options.
