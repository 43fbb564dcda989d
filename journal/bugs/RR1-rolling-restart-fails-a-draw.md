# RR1: A rolling restart of mirrors failed `draw commit`

**State:** fixed. **Found by:** a tester. **Test:** `TestTheSoonestClosingTimeIsFoundWhileEveryMirrorRestarts`, `js/test/handovers.test.js`

**How it showed.** While mirrors were restarted one at a time, on a chain that had had a handover, 10 of 68 runs of the draw commands failed, though a mirror was always up.

**Cause.** A mirror that has just restarted names no total for its lineage until the next block, so soon none did. The commands asked for the whole list of committees, which fails without a total.
But they need only the lookahead, and so the changes of the committees that are known.

**Fix.** Both clients have a call for the lookahead, which takes those changes from any mirror. A restarted mirror also confirms a draw at once, since [a hearing](../clients-hearing.md) counts its pin and needs no total.

**Run.** The Go test fails without the fix.
