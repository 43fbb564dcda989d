# J2: A block is lost if 42 members lose their copies during its vote

**State:** not a bug. **Found by:** a review. **Test:** `TestLosingTheDataFolderLosesNoUnopenedRound`

**What was admitted.** If 42 members lose `keys/pending` during one vote, agreement stops until all operators delete their records and resume.

**Why no design can do better.** A quorum of 81 has only 42 members that are sure to be honest, and a block cannot wait for more while 39 may be dead. If those 42 disks lose it, only colluders hold it.
Its secrets cannot be made again, and nobody can know that it was not certified, so to go on by itself the beacon would have to risk a second block at that height.

The promise (P17) is about data folders, of which all may be lost at once. The test guards that. Nothing was changed here. The runbook's steps for this case were played later, and had to be corrected ([UC1](UC1-lost-decision-returns.md)).

A second tester checked this verdict by reading, and agrees.
