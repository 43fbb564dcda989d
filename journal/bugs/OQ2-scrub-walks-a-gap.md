# OQ2: An index in an audited folder made the scrub spin for good

**State:** fixed. **Found by:** a tester. **Test:** `TestTheScrubCrossesAGapOfAnyLengthInOneStep`

**How it showed.** The index of shares in somebody else's folder gave 2^62 as its end, and the audit called the folder valid. A mirror on it used a whole core and did not end on SIGTERM.
A `restore` of it had not ended after 12 s, where that of the undoctored folder took 0.1 s. By reading, the scrub checked no other record meanwhile. No wrong value was served.

**Cause.** Contents may lie beyond the head, so an audit does not bound them. The scrub crossed a gap by trying the name of every file in it, with no pause.

**Fix.** The scrub goes straight to the next record that is held, or the next file that the folder lists.

**Cost.** A gap takes one listing of the folder. If that fails, this pass does not find records there that the index lacks.

**What was run.** The test fails without the fix. On real processes the same folder now costs a mirror no more CPU than an undoctored one, and the mirror and `restore` both end at once.

A second tester gave the indexes of shares, commitments and claims ends of up to 2^64 - 1, and a mirror served and ended as usual.
But an index that held a vast span beyond its own end made `audit` spin, or, with one checksummed record at the far end, passed the audit and kept `restore` from ending in 20 s.
