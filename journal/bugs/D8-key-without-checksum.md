# D8: A damaged key was taken for another key

**State:** fixed. **Found by:** a tester. **Test:** `TestNoDamagedKeyFileIsTakenForAnotherKey`, `TestAKeyFileWithoutAChecksumIsReadAndComparedWithItsCard`

**How it showed.** With one bit of `secret.key` changed, the member started as another key, said `waiting for a seat`, and its status exited with 0.

**Cause.** Any 64 digits are a seed.

**Fix.** Node and operator keys are written in a format 2, whose checksum covers the seed and the seat's name. A file of format 1 is still read, and is compared with the card beside it.
Renewed keys of format 1 have no card, but they name their seat, so their member says `keys replaced` ([C4](C4-alarm-ends.md)). First keys of format 1 that were restored without their card cannot be checked by the member; `doctor` fails for them.

**Cost.** An older release cannot read new key files, and calls them damaged.

**What was run.** The tests were seen to fail with the fix taken out. On real processes, the tester's story `damaged-key` passed once, as did the control.
A second tester damaged a running member's key of format 2, and the member ran on.
