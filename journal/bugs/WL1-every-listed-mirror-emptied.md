# WL1: Restored members fork if every mirror that they list was emptied too

**State:** open. **Found by:** a tester. **Test:** `TestAMirrorThatHasFollowedNothingHasNotAnswered`, expected to fail

**How it shows.** As in [UP5](UP5-members-outrun-their-mirror.md), but the emptied mirror's pin was paused for 8 s. Rounds got second values in three runs of three (P1). It is a case of [M1](M1-old-disk-fork.md).

**Cause.** After 2 s the mirror catches up from a majority of its upstreams, which are the restored members. It vouches for nothing, but all listed mirrors have then answered, which ends the wait.

**What was weighed.** None of these was built.

| option | what stands against it |
| --- | --- |
| Wait 20 s more, or until the mirror has heard its pin | The guide's mirrors pin their own member, which is restored too. |
| Never count a mirror that has followed nothing | The members see just what they would after a power cut that emptied those mirrors, or in the first backlog of a late chain. Those would then halt until each operator acts, as in [UP3](UP3-second-halt-waits-for-a-dead-mirror.md). |

The second is the one to try, since a halt is better than two values. It needs a safe way out of that halt, and today the only one is `risk-old-disks`.

**A later trial, not shipped.** A member voted only if its record had reached the newest block and a mirror had followed about as far as it had; or if f + 1 peers were past the guard; or if its operator confirmed the height. By reading, a shutdown with the mirrors first would then halt the beacon. Its runs of this bug never got as far as the fault, and it was not simulated.
