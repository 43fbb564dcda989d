# U2: A thief could take a seat with no alarm

**State:** fixed. **Found by:** a review. **Test:** `TestAThiefOfBothKindsOfKeyRaisesTheAlarm`

**How it showed.** In a test, a thief of a seat's operator key and its node keys signed a renewal that changed only the operator key. The member went on working, and its status had no alarm. Its operator could never have renewed again.

**Cause.** The alarm asked only whether the seat still had the member's node keys.

**Fix.** `tallyglass renew` always replaces the node keys too. So a seat whose operator key is not the one that came with its node keys now raises the alarm: in `status`, `doctor`, the log and `tallyglass_keys_replaced`.
It is worked out from the lineage, so it outlasts a restart.

**Cost.** An operator who made such a change with other tools has the alarm until it renews its node keys. The status report has a new field.

**What was run.** The test fails on the old code. The case was not played on real processes.

A second tester read the rules for renewals and motions, and found no way to change a seat's operator key, keep its node keys, and raise no alarm.
