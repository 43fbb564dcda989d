# UC1: The runbook's steps for a lost block left the chain halted

**State:** fixed. **Found by:** a tester. **Test:** `TestTheStepsForALostBlockWorkThoughOperatorsTakeThemInTurn`, `TestTheStepsForALostBlockWorkThoughOneMemberKeepsItsFiles`, `TestTheAdviceNamesTheStepsForALostBlock`

**Closed.** [`resume --give-up`](../final-handovers.md) has a member ignore every value of that height whose block it lacks. So operators take the step in any order, and one member that keeps the decision changes nothing. What follows is the story until then.

**How it showed.** All members died in a vote, and lost `keys/pending/heights`. The runbook had every operator stop its member, delete its votes and start it again. They did so 3 s apart.
Every resume then succeeded, but agreement never went on, and `status` advised only to compare logs. The operators had taken the risk of the resumes for nothing. No wrong value was served.

**Cause.** The lost block's decision lived on in the members whose turn had not yet come. They gave it to each member that had just started, as they do to any that lags, and it saved that decision again.
A member that holds a decision makes no other block at that height. So one overlap was enough to undo the step for all.

**Fix.** The runbook now has every operator stop and delete, and nobody start until all have said so. Before anybody resumes, the operators check that the decision has not come back.
The steps are commands now, which the first test runs as they are written. `status` points to that entry when agreement has stopped and it knows no reason.

**Cost.** All members are down together until the slowest operator has answered, and the check takes a minute. Mirrors serve the past meanwhile. No rule of agreement changed.

**What is still open.** One member that keeps its files brings the decision back each time, and a colluder can do that on purpose. The check shows it before any resume, unless the colluder waits until after the check.
The only way on is then to cut that member off, and nothing names it. The third test shows this, and is expected to fail.

No fix in the code was built. A resumed member would have to ignore a valid decision until it has that block. But that decision is the one sign that the height may be certified elsewhere,
and it is what stops a mistaken resume from giving rounds two values. A safe fix would have the operators name the very decision that they give up, and every member refuse that one alone.
That changes the rules of agreement, and there was no time left to take it through the model and the simulation. A halt is the lesser harm.

**What was run.** The first test fails if stopping, deleting and starting are one step, as they were. The tester's script, with four members and a mirror on real processes, still stays halted in the old order.
With the new steps, again taken 3 s apart, it finds no old decision at the check, and agreement goes on 2 s after the last resume. With one member that keeps its files it stays halted.

A reviewer read the change, and ran the two tests of the steps eight times or more, mostly with their processes paused at random. None failed.
