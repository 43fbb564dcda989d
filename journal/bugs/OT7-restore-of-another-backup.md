# OT7: `keys restore` took the other chain's backup

**State:** fixed in part. **Found by:** a tester. **Test:** `TestABackupOfAnotherChainIsRefused`, and `TestAnUnlabelledBackupOfAnotherChainIsRefused`, which is expected to fail

**How it showed.** `keys-draws.tar` was restored to the beacon's member, which then waited for a seat, and refused the right backup.

**Cause.** A backup did not say which chain it was for, and the command never read the genesis.

**Fix.** A backup names its chain, or a ceremony, in a comment that tar and older releases pass over. `restore` and `check` refuse another chain's.

**Cost.** None.

**What is left.** An older backup has no such comment. On a new machine its keys cannot be told from a newcomer's, so if they have no seat there, the command only warns.
