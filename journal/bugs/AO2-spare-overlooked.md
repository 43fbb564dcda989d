# AO2: A lack of descriptors made a store overlook its spare

**State:** fixed. **Found by:** a tester. **Test:** `TestALackOfDescriptorsNeitherHidesASpareNorSetsItAside`

**How it showed.** In the first form of the fix for [D4](D4-damaged-inode.md), which was never released. A member's seals were in a spare folder, and some openings of that folder failed with `EMFILE`.
The member renamed the sound file to `.unreadable`, and lost all its seals. In the test, with the old name mended by fsck, a confirmed write went to the old file, where no read looks.

**Cause.** Any failure to open a spare was taken to mean that there is none.

**Fix.** A failure that is the machine's, and not damage, now fails the read or the write, as it does without a spare.

**Cost.** None. A write that fails ends the member, as ever.

**What was run.** The test was seen to fail without the fix. On real processes, with the errors injected by strace, the file was lost once before the fix, and kept once after it. The control passed before the fix.
Another tester made the opening of a spare fail with `EIO`, and a write was hidden ([BS1](BS1-read-error-hides-a-write.md)).
