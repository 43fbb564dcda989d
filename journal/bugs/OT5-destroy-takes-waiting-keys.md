# OT5: `keys destroy` shredded the last copy of a waiting renewal's keys

**State:** fixed. **Found by:** a tester. **Test:** `TestKeysThatMayYetGetASeatAreNotDestroyed`, `TestABackupWithoutTheKeysOfARenewalIsNotComplete`, `TestLostKeysAreNotDestroyedBeforeTheirLastRound`

**How it showed.** A renewal waited for its term, and its `secret.key` was lost. `keys check` passed the older backup, `keys backup` saved only the old keys, and `keys destroy` erased the only backup of the new ones. The seat then went to keys that nobody had.

**Cause.** Every key without a seat in the newest committee was taken for spent. The same rule let a leaver that had lost its keys destroy their backups before their last round.

**Fix.** A key that the member lacks is destroyed only on proof (`backup.Member.checkSpent`): its last round is out, or its renewal is on file and can never be carried, or the version in its folder's name is past.
The round comes from the member, or from a leaver's data folder, and never from the clock, since the beacon may have halted. `keys check` fails without the keys of a waiting renewal. So does `keys backup`, after saving what there is.

**Cost.** A backup with keys that were drafted and never handed in may have to wait until their term is over. A leaver needs its data folder.

**What lost.** Going by `keys/requests` alone was simpler, but that folder is lost with the machine, and its absence proves nothing.
