# T3: The page overwrote or dropped a kept draw, and registered a forgotten one

**State:** fixed. **Found by:** a tester. **Test:** `a draw that is forgotten in one tab is given up in every other`, `a failed read of storage lets no plan take another's place`, `a draw that full storage refuses stays, and is kept once there is room`, `a draw's link is saved as a file, since a browser may clear its storage`, `a key that cannot be read is not overwritten`

**How it showed.** A second tab went on sending a draw that had been forgotten, and then wrote it over the corrected one. With full storage, a new draw vanished when the list was
redrawn. The tests show two more ways. A failed read of storage counted as no draws, so a new plan replaced a kept one. And a key that could not be read was replaced by a new one.

**The cause.** Each write put a whole record under its ID, on the strength of an earlier read that might be stale or have failed. Tabs knew nothing of each other.

**The fix.** Each change reads and writes in one transaction, and touches only the same signed plan (`change` in `kept.ts`). Tabs tell each other of changes, and one that has a forgotten
draw's whole link open stops sending it too. A draw that storage refuses stays in memory, and is stored once room is made. A key is stored only where none has just been seen.
The page asks the browser not to evict its storage. Since a browser may refuse, it also saves each new draw's link, which holds the signed plan, as a file.

**The cost.** One small download for each draw, and perhaps a question from the browser. A claim that has been sent, or whose link others have, cannot be called back, and the page says so before it forgets one.

**What was run.** All five tests fail on 023d439. The tester's script passes, with its controls. With a second tab, the chain and the browser had the corrected list in 4 of 4 tries.

A second tester opened the page in a Firefox that blocks all cookies, where the channel between tabs stopped it (AP1).
