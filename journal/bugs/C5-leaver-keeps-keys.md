# C5: A leaver that was down for a short while never erased its keys

**State:** fixed. **Found by:** a tester. **Test:** `TestALeaverThatWasDownErasesItsKeysAndStops`

**How it showed.** A leaver was down from 115 rounds after its last until 206. At 525 it still had its keys.

**Cause.** It erases them only when its own store holds the 128th round after their last, and the others had closed its links. A call was answered only with the lineage.

**Fix.** The rule for erasing is unchanged. A member answers a call for openings, or for one seal, and a member without a seat whose links should have closed calls for what it lacks, one block a second. It verifies all of it.
This also covers a leaver that was down across its last round, and an old machine whose keys were replaced.

A store that never reached the first round of those keys, such as an empty one, is left alone on purpose. That is a member started from an old backup, whose operator must see the alarm, and `status` tells a leaver to erase its keys by hand then.

**Cost.** A stranger's call can now cost one small read of the store, within the strangers' account. No message is new.

**What was run.** The tests were seen to fail with the fix taken out. On real processes, the tester's story `leaver-reboots` passed once, as did the control.
A second tester read the change, and found no way to break it.
