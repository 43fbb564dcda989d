# OT7: `keys restore` took the other chain's backup

**State:** fixed. **Found by:** a tester. **Test:** `TestABackupOfAnotherChainIsRefused`, `TestAnUnlabelledBackupOfAnotherChainIsRefused`, `TestANewMachineRestoresAnUnlabelledBackupOnlyIfItsKeysHadASeat`

**How it showed.** `keys-draws.tar` was restored to the beacon's member, which then waited for a seat, and refused the right backup.

**Cause.** A backup did not say which chain it was for, and the command never read the genesis.

**Fix.** A backup names its chain, or a ceremony, in a comment that tar and older releases pass over. `restore` and `check` refuse another chain's.

An older backup has no such comment, and at first it drew only a warning. It is now refused unless its keys have had a seat. A new machine has only the genesis, so the command fetches and verifies the handovers from the `restore-from` mirrors.

**Cost.** A backup with no comment needs `--force` if it is a newcomer's, or if its keys are renewed ones and no mirror answers. Nothing tells those from another chain's.
