# OP2: After a halt at a handover, `restore` gave up if one of its mirrors was behind

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorThatIsBehindDoesNotEndARestoreAtAHandover`

**How it showed.** All members died just after a renewal. `restore` was given a mirror that held everything, and one that was cut off. It ended after 2 s with `still missing: every block`,
and blamed the good mirror. Running it again never helped, and naming the good mirror alone did.

**Cause.** A retired committee's block becomes a store's newest only after 5 s, in which a later one may show up. Until then the good mirror did not count as reached.
The other one did, and had denied everything, so the restore gave up after its 2 s for refusals.

**Fix.** A restore already waits for a server that is on its first try. It now waits in the same way for one whose newest state the store will not take yet.
So it neither gives up, nor ends with the block and without that mirror's last rounds.

**Cost.** A server that shows a retired committee's rounds, and never the block that proves them, can hold a restore for its first minute. A slow server could do that before.

**What was run.** The test was seen to fail without the fix. On real processes the tester's script restored an old and an empty folder at the first try, each beside a mirror that was behind. So did a second script, in which the members die two blocks after the handover, and the good mirror takes 3 s to send a block.
