# NR2: A member whose disk hangs during a vote is still called ok

**State:** fixed. **Found by:** a tester. **Test:** `TestAMemberWhoseHeartbeatsHaveStoppedDoesNotCount`, `TestAHungWriteOfTheRecordHoldsUpNoStatus` and `TestAMemberWhoseRecordHangsSaysThatItDoesNotVote`

**How it showed.** One of four real members was dead, and another's sync of its signing record never returned. The beacon halted, as it may. But the others called that member `ok`, and their advice led to the entry for a lost block.
Its own `/v1/status` and `/metrics` hung, which is how to find it (P67). Nothing is wrong or lost, and it goes on when the disk does.

**Cause.** `order.signer` holds its lock while it saves, and `member.Services.Condition` takes that lock. So the monitor hangs and sends no heartbeat. Peers keep the last one, and take any other message for a sign of health.

**Fix.** The others call a member `silent` once its last heartbeat is a minute old, whatever else it sends. That costs nothing, since heartbeats come every 30 s.

The status now reads a copy of the record's state that needs no lock. That alone would hide the hang, so a member also says that it does not vote once a write has lasted 5 s. It is then `abstaining`.
One that hangs with no record counts as resumed, since it could not see a resume, and others would be told that theirs is safe.
Nothing that signs reads the copy. It costs two small allocations for each change of the record.

**On real processes.** With one of four dead, the sync was held for 20 s. Before, the status hung and a peer said `ok`. Now both say `abstaining`, and the beacon goes on when the sync returns.
