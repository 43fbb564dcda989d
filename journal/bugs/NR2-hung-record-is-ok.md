# NR2: A member whose disk hangs during a vote is still called ok

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAMemberWhoseHeartbeatsHaveStoppedDoesNotCount`, and `TestAHungWriteOfTheRecordHoldsUpNoStatus`, which is expected to fail

**How it shows.** One of four real members was dead, and another's sync of its signing record never returned. The beacon halted, as it may. But the others called that member `ok`, and their advice led to the entry for a lost block.
Its own `/v1/status` and `/metrics` hung, which is how to find it (P67). Nothing is wrong or lost, and it goes on when the disk does.

**Cause.** `order.signer` holds its lock while it saves, and `member.Services.Condition` takes that lock. So the monitor hangs and sends no heartbeat. Peers keep the last one, and take any other message for a sign of health.

**Fix.** The others call a member `silent` once its last heartbeat is a minute old, whatever else it sends. That costs nothing, since heartbeats come every 30 s.

**What is left to try.** Its own status still hangs. Publish the record's state without the lock, and have a member say that it does not vote once a write has lasted for some seconds. The first alone would hide the hang altogether.
