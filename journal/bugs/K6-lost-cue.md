# K6: The chain halted if all data folders were lost while agreement was behind

**State:** fixed. **Found by:** a tester. **Test:** `TestLosingTheDataFolderLosesNoCue`, `TestTheAdviceNamesARestoreIfAgreementHasStoppedAndHistoryIsLost`

**How it showed.** Just after a motion had made the lookahead longer, all four members lost their data folders. The sealed rounds came, and no height started. The status forbade the restore that was the only cure.

**Cause.** A height needs the opening of its cue, up to a lookahead back. The second copy kept blocks for only 128 rounds, so the cue could not be opened again.

**Fix.** Before the second copy drops a block, it takes that block's openings, and keeps them for the 128 blocks that bound any lookahead. Keeping the blocks themselves would take far more room,
and would not help once their keys are erased. If agreement has stopped and records are lost everywhere, the status now advises a restore.

**Cost.** One more synced write for each block, and 64 bytes a round beside the keys, in files of 1 MiB. A member that never held a cue's opening cannot keep it.

**What was run.** The tests were seen to fail without the fix. The tester's script broke once before the fix, and was sound once after it. The simulation's usual schedules passed.
A second tester ran the script and its control, and wiped all data folders after an upgrade from the last release. All three were sound.
