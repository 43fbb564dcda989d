# DT3: A paused Node office spoiled the batch that its successor had cut

**State:** fixed. **Found by:** two testers, one of whom called it PU1. **Test:** "pause" in `lab/offices`; `TestTheStampDecidesAmongCopiesOfABatch`

**How it showed.** A Node office stood still for 10 s, and a second opened its folder. The first woke, and added a line to a batch that was cut. After a restart, all tickets of that batch were withheld.

**Cause.** The lock of `proper-lockfile` is a lease, which lapses though its holder lives.

**Fix.** Node takes the system's lock on the file `lock`, as Go does. A batch that an earlier release has spoiled so gives its receipts again, since [only the draws that the stamp counts](DT1-stale-copy-replaces-batch.md) are used.

**Cost.** On Linux a Node office needs the command `flock`. A hung office must be killed before another can start. [Keeping every ticket](../keeping-every-ticket.md) has the other ways to lock.
