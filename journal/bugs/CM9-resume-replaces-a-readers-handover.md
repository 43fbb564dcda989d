# CM9: A resume replaced a handover that a reader held

**State:** fixed. **Found by:** a tester. **Test:** `TestAResumeUndoesNoHandover`, `TestAReadersHandoverForbidsAResumeAtItsHeightOrBelow`, `TestRetiredKeysCannotProveAHeightCertified`

**Closed.** With [notices](../final-handovers.md), the new block hands over to the same committee, so a reader needs no change and nobody need ask it. The test plays a real resume. What follows is the story until then.

**How it showed.** A client read a renewal's handover. Within the lookahead, every server that held its block was lost. Three resumes with the readers' true numbers then succeeded below that height, and the renewal was undone.
The running client got no round of the lost committee's time, and named no conflict. No round got two values.

**Cause.** [F4](F4-resume-ignores-the-lineage.md) asks only servers for handovers, and [AX3](AX3-resume-trusts-a-cut-off-mirror.md) asks readers only for rounds, seals and stamps. But a reader has a handover a lookahead before it needs that block's seal.

**Fix.** `resume --lineage` takes a reader's lineage, and refuses if a handover in it proves the height certified. The file must fit on the servers' lineage, so one that retired keys have forged is rejected, and the resume can go on without it.
The command's warning, the advice of `status` and the runbook ask for it. The flag is optional, because many readers have no such file.

**Cost.** If a reader shows such a handover and no server has its block, the chain ends, as in F4.

**What is left.** A handover that nobody shows is still replaced, and its holders get no later round until they start anew. `tallyglass watch` has no way to show its lineage.
`TestAReaderOfAReplacedHandoverGetsLaterRounds` shows that, and is expected to fail.

**Why it is open.** No change to the clients was tried. After such a resume, a client sees the earlier committee certify blocks past a handover. It sees just the same if the handover stands, and a thief has that committee's retired keys.
A client that followed those blocks would take the thief's rounds, and one that ended with a conflict could be stopped by any such thief. A record of the resume would not tell them apart if the same keys signed it.

**What was run.** The first two tests fail with the check taken out. The tester's script was run once on real processes, with a lineage that was saved before the loss and given to `resume`. Every resume was refused.

A second tester gave `resume` the reader's lineage on real processes, and then an empty, a cut, an altered and an absent file, and it resumed with none of them.
