# U1: Resumes on old folders, beside old mirrors, gave a round two values

**State:** fixed. **Found by:** a review. **Test:** `TestOldFoldersBesideOldMirrorsAllowNoResume`

**How it showed.** Four members and their mirror were put back on old data folders, with only their keys beside those. `status` asked for three resumes, each succeeded, and round 34 got a second value. Nobody lied.

**Cause.** Such servers open what they had sealed, and then hold just what they would after a true halt. The command asked only what they hold.

**Fix.** A server names a latest round only if it holds the one that was due at its start ([S1](S1-one-word.md)). So one that does was running before the rounds stopped, and the command now demands one.
If there is none, nothing in the system can tell the two cases apart. The operator must then give `--last-round`, the newest round in the readers' records, and the command refuses if that shows the height to be certified.

**Cost.** If every server that is asked has restarted in a halt, a resume needs that number from outside. An operator who gives a false one, or names a mirror that lies or was cut off with the members, can still be misled.
That takes 42 resumes at 120 members, which is the limit that the command states.

**What was run.** The test fails on the old code. On real processes the story gave two values once before the fix, and the first resume was refused once after it.
In the control, every record was lost, the beacon halted, and all members restarted while the mirror ran on. The resumes needed no flag, and the chain went on.

A second tester used folders that were younger than the lookahead, and got a sealed block replaced, though no round. The fix of that, [X3](X3-resume-within-the-lookahead.md), made this check stricter, and since [AX3](AX3-resume-trusts-a-cut-off-mirror.md) every resume needs the readers' numbers.
