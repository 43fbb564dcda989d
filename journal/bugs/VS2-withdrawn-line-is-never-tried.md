# VS2: A restored line of `peers.json` overruled for good if it had once answered

**State:** fixed. **Found by:** a tester. **Test:** `TestALineThatWasTakenBackIsTriedAgainIfItReturns`

**How it showed.** An operator listed a peer's private address, took that back, and later restored the old file. The member went on calling the dead address (P96).

**Cause.** [OT9](OT9-old-peers-file-overrules.md)'s fix noted that a line had answered, and kept the note when the line was gone.

**Fix.** The note goes with its line.

**Cost.** None.
