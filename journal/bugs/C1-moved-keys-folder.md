# C1: Taking a seat back on the same server erased the new keys

**State:** fixed. **Found by:** a tester. **Test:** `TestAMemberErasesOnlyAFileThatHoldsTheKeysThatItMeans`, `TestAMemberNeverWritesTheSigningRecordOfOtherKeys`, `TestAMemberWhoseFolderHoldsOtherKeysEnds`

**How it showed.** An operator moved the keys folder aside and made new keys, as the runbook said, while the member ran. The member
never took them up, and erased them when its old keys were due to go. If it was restarted first, every start failed, because it had written its votes into the new keys' record.

**Cause.** The member knew a set of keys only by the path of its folder.

**Fix.** `keyfolder.EraseKeys` reads the file first, and erases it only if it holds the keys that are meant. Before each write of a signing record, and once a second,
the member checks that none of its folders holds other keys. If one does, it ends with an error, and its next start uses them. The runbook now says to stop the member first.

**Cost.** One small read and one Ed25519 key derivation for each set of keys, once a second and at each write of a record. An old key file that has been moved or damaged is no longer erased;
the member logs an error that asks for it to be done by hand. A folder that has merely lost its keys does not stop the member, whose memory may hold the only copy.
Between the check and the write of a record there is the time of one write. An operator would have to move the folder and run all of `keygen` within it, and no key could be lost by that.
The simulation's first keys had a one-byte stand-in for their file, which is now their true seed.

**What was run.** The tests were seen to fail with the fix taken out. On real processes, the tester's stories `take-back-running` and `take-back-restarted` passed once, as did the control.
A second tester changed one digit of a running member's key file of format 1 that had no card, and the member ended. That is [K10](K10-flipped-bit-ends-member.md).
