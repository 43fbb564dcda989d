# X3: Resumes on folders that are younger than the lookahead replace a sealed block

**State:** fixed. **Found by:** a tester. **Test:** `TestFoldersYoungerThanTheLookaheadAllowNoResume`

**How it shows.** Four members and their mirror were put back on data folders that were a few seconds old, with only their keys beside those. Three resumes succeeded with no flag, and the mirror then served
another seal for a height whose seal it had served before. A draw that was stamped in such a block would lose its registration. No round got two values, since none of those blocks' rounds was out.
That happened twice in two runs on real processes. When the servers started after the old folders' rounds had run out, the resumes were refused.

**Cause.** The check of [U1](U1-resume-on-old-folders.md) asked for a server that names a latest round. But blocks are sealed a lookahead before their rounds, so a folder that is younger than that still opens the round that is due at its start.

**Fix.** The command asks for a server that denies the height's block, which only one does that has run since before that height began. If there is none, nothing in the system can tell this case from a true halt.
The operator must then give `--last-sealed` as well as `--last-round`: the last round that any reader's seal or stamp covers. The command refuses if that shows the height to be certified.

**A first attempt** had the same check without the new flag, and was not kept. Its refusal only sent the operator to `--last-round`, which the true number passes, so the block was replaced all the same.

**Cost.** A resume needs the two numbers if every server that is asked has restarted since the height began, which is about eight minutes before rounds stop. It always does among a chain's first heights, which begin before any server.
As in U1, an operator who gives false numbers, or names a mirror that lies or was cut off with the members, can still be misled.

**What was run.** The first test failed on the old code. In the tester's script all three resumes are now refused, and the mirror serves no other seal. They are in its control too.

A second tester misled the command with a mirror that had been cut off. Since [AX3](AX3-resume-trusts-a-cut-off-mirror.md) no server is a witness, and every resume needs both numbers, that of `TestEveryRecordIsLost` too.
