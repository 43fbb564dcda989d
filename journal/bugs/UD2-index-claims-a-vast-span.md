# UD2: An index that claimed a vast span made `audit` or `restore` spin for good

**State:** fixed. **Found by:** a tester. **Test:** `TestAnIndexHoldsNothingThatHasNoFile`

**How it showed.** An index in somebody else's folder said that records were held from 2^20 to 2^62, beyond its own end. `audit` then never ended.
With one well-formed record at the span's far end, the audit said `valid`, and `restore` never ended. No wrong value was served.

**Cause.** A start dropped what the index claims without a file, but only below the index's end. The rest was then read zone by zone, so the step that [OQ2](OQ2-scrub-walks-a-gap.md) added was never taken.
A plain file named `shares.spare` had the same effect below the end. It made the listing of the table's files fail, and a failed listing proves nothing.

**Fix.** A start keeps only those records of an index that have a file, wherever they lie. A plain file in the place of a table's folder counts as a folder without files.

**Cost.** None for an index that a server has written, since that holds nothing beyond its end.

**What was run.** The test fails without the fix. On real processes each of the three folders made a command hang before the fix. Now `audit`, a mirror and `restore` all end within about a second on each.

A second tester tried six doctored folders, three of them new, and no command hung.
