# BS1: A passing read error hid a write, or a whole file

**State:** fixed. **Found by:** a tester. **Test:** `TestAPassingReadErrorHidesNoWrite`, `TestPassingReadErrorsInARowHideNoWrite`, `TestAnOldRedoFileThatComesBackHidesNoRound`

**How it showed.** A mirror's openings were in a spare folder, beside the old one, as after fsck. For 6 s, opening the spare failed with `EIO`. The mirror wrote three openings to the old file,
and at its next start it logged them as damaged. A review then suspected that one such error has a sound file renamed to `.unreadable`, and the first test showed that.

**Cause.** The store chose one of a file's names by whether it could open them, and gave up the others. But nobody can tell whether an error will last.

**A first fix** asked the folder's listing when a spare could not be opened. Two errors in a row got past that.

**Fix.** No file is ever renamed or given up. A write goes to the first of its places that opens, and a read takes the sound records from all of them. So it does not matter where a write went.
Of a value that can change, the newest version counts. A redo file has only one copy, whose versions may begin again, so each of its places is replayed.

**Cost.** A read tries four names, where it tried three. A spare is no longer a whole copy, so an operator must keep both files, and an older release would overlook part of such a store, and fetch it again.

**What was run.** The first two tests were seen to fail without the fix. They fail one, two or three look-ups in a row, at every step of a write. The last guards the fix itself.
On real processes, every second opening of a mirror's file of rounds failed for 6 s. The old code renamed the file, and gave up 13 rounds at once. The new code wrote to a spare, and logged one round as damaged.
Both held every round in the end. The tester's script now reports a write to the old file, with its control too, since that is no longer a fault. It found no round lost.

A second tester found that the fix had caused [X2](X2-old-copies-outrank-spares.md) and [X4](X4-folder-cannot-be-made.md), and had left [X6](X6-read-error-blanks-rounds.md). The tests of look-ups now also demand that the write succeeds, and that the old file's record is still read.
