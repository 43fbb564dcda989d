# C4: The alarm for a stolen seat ended by itself

**State:** fixed. **Found by:** a tester. **Test:** `TestKeysForARenewalDoNotHideWhatBecameOfTheSeat`, `TestOnlyARenewalThatABlockCouldHoldCountsAsRenewing`, `TestALeaverThatWasDownErasesItsKeysAndStops`

**How it showed.** A thief of the operator key renewed the seat. The victim had keys for its yearly renewal waiting. Once it had erased its old keys, its status went from `keys replaced` to `waiting for a seat`, and exited with 0.

**Cause.** The member knew its seat only from keys that had held it.

**Fix.** Keys that are made for a renewal name their seat. If they are all that a member has, its store holds rounds, and no valid renewal of its own waits, it says `keys replaced`, or `has left` if the seat is gone. That holds after a restart too.
A leaver stops when it has erased its keys, even if such unused ones remain.

**Cost.** A machine with an empty store cannot tell, and says `waiting for a seat` ([O5](O5-restored-keys-called-replaced.md)).

**What was run.** The tests were seen to fail with the fix taken out. On real processes, the tester's story `stolen-seat` passed once, as did the control. That a leaver with unused keys stops is checked by the last test, which was seen to fail only at its earlier step.
A second tester read the change, and found no way to break it.
