# E4: Sound records stayed holes long after their disk had recovered

**State:** fixed. **Found by:** a tester. **Test:** `TestRecordsComeBackWithinSecondsOfTheirDisk`

**How it showed.** A mirror's reads failed for 65 s. It answered 503 for its rounds for 224 s more. After 8 s of such errors on all members, the beacon stayed halted for 44 s.

**Cause.** Only the scrub read damaged records again. Fetching them is put off ten times as long after each repair that cannot be read back.

**Fix.** The store reads its damaged records again every 5 s. It keeps to the scrub's pace, except while records are coming back. The pauses between fetches are as they were.

**Cost.** While a kind of record has damage, its files get up to five more reads of a zone a second. A pass takes 0.2 s for each zone that stays damaged, so a lost file delays the others.

**Runs.** The test fails without the fix. With the tester's script, the mirror was complete 4 s after its disk. After the errors on all members, those were complete in 4 s.

A second tester failed the reads of every member and a mirror for 15 s, and all were complete within seconds of their disks.
