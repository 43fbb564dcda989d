# AX3: A resume on the word of a mirror that had been cut off gave a round two values

**State:** fixed. **Found by:** a tester. **Test:** `TestAServerThatHasRunSinceTheHeightBeganDoesNotSpeakForTheReaders`

**How it showed.** A mirror lost its links while four members went on. The members were then put back on folders of that time, and the links returned.
Three resumes that named the mirror succeeded with no flag, and round 48, which had been published, got another value. Nobody lied.

**Cause.** [U1](U1-resume-on-old-folders.md) and [X3](X3-resume-within-the-lookahead.md) took the word of any server that had run since before the height began.
But a server that is cut off while the members go on sees just what it would if they were all down. So no server can be a witness.

**Fix.** Every resume needs `--last-round` and `--last-sealed`, from the readers. The command, the advice of `status` and the runbook say so.

**Cost.** Operators must always ask the readers first, so a loss of records is more likely to end in a halt. Numbers that are too low still let such a resume pass, and no program can check them.

**What was run.** The test was seen to fail without the fix. The story gave two values twice in two runs, and none with the mirror left in reach. With the fix, all three resumes are now refused. The scenario `all-records-lost` and the plan `lose-records` of `lab/check/blackbox` passed once each, with the numbers given.

Another tester put all members on old folders beside a mirror that had been paused. `resume` refused without the numbers and with the true ones, even with `--ignore-claims`.
