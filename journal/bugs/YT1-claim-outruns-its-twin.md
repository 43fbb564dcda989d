# YT1: After a kill, a restart and a restore, no ticket of a batch had a receipt

**State:** fixed. **Found by:** a tester. **Test:** `TestARestoreKeepsWhatWasClaimedAfterAKill`, `js/test/folder.test.js`

**How it showed.** A backup was taken while a batch sold, and the office was killed under load. The next office sent the claim, and before the stamp the backup was copied over the folder.
All 1,129 tickets in Go, and all 457 in Node, were withheld for good. That happened in five runs of five.

**Cause.** A write goes to the file, and then to [its twin](XO2-shortened-file-retired.md). A kill between the two left the last draws only under names that a restore sets back, and the next office claimed them.

**Fix.** In both languages, an office that reads an unretired batch first gives the longest copy a twin, if no file has that count of draws in its name.
Writing the twin first would not do, since a kill before its renaming leaves the same state. The tester's script then lost nothing, in Go and in Node, and over a running office in Go (one run of each).

A restore over an office that has read a batch from its folder can still leave a short file in `done`. The twin then stays in `waiting`, and gives the receipts.

**Cost.** One more copy of a batch, written once after such a kill. If the disk refuses it, the office warns and still sends the claim, since the batch would otherwise be void.
