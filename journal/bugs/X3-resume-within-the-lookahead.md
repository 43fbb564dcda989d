# X3: Resumes on folders that are younger than the lookahead replace a sealed block

**State:** open. **Found by:** a tester. **Test:** `TestFoldersYoungerThanTheLookaheadAllowNoResume`

**How it shows.** Four members and their mirror were put back on data folders that were a few seconds old, with only their keys beside those. Three resumes succeeded with no flag, and the mirror then served
another seal for a height whose seal it had served before. A draw that was stamped in such a block would lose its registration. No round got two values, since none of those blocks' rounds was out.
That happened twice in two runs on real processes. When the servers started after the old folders' rounds had run out, the resumes were refused.

**Cause.** The check of [U1](U1-resume-on-old-folders.md) asks for a server that names a latest round. But blocks are sealed a lookahead before their rounds, so a folder that is younger than that still opens the round that is due at its start.

**What was tried.** The command asked for a server that denies the height's block, which only one does that has run since before that height began. This test then passes, as did `TestEveryRecordIsLost`. It was not kept, for two reasons.
A chain's first heights begin before any server has started, so a true halt among them would be refused. And the refusal only sends the operator to `--last-round`, which the true number passes, so the block is replaced all the same.

**What is left to try.** That check for heights that have a cue, with a flag for the newest block in the readers' seals and stamps. If every server has restarted, nothing in the system can tell this case from a true halt.
