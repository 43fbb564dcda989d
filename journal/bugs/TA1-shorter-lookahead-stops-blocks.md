# TA1: A shorter lookahead stopped the registration of draws for as long as it took off

**State:** fixed. **Found by:** a tester. **Test:** `TestAMotionTakesAtMostTwoBlocksOffTheLookahead`

**How it showed.** After a motion took the lookahead from 4 minutes to 44 s, a draw took 11 blocks to register, where P56 allows five. Rounds stayed on time.

**Cause.** By rule H5 a height begins one lookahead of its own committee before its rounds. So none begins until the rounds have used up the difference.

**Fix.** `motion`, `doctor change` and `submit` refuse to take off more than two blocks, and name the first step. Cues that close the gap gradually were not tried:
they choose each height's proposers and bound what a restarted server may deny, which is much to risk for a wait that a quorum of operators has to sign for.

**Cost.** A large cut takes several motions. Members do not enforce the bound, so `--force` still makes it at once, after a warning that says how long blocks will stop.

**What was run.** The test was seen to fail without the fix. In the tester's script the whole cut was refused. After the step that the refusal named, a draw took 4.1 blocks. The control was not run again.

A second tester read it, and found no fault.
