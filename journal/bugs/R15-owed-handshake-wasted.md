# R15: A mirror that won one read could make the next take 12 s

**State:** fixed. **Found by:** a review. **Test:** `TestAMirrorThatWinsOneReadCannotWasteTheHandshakeThatAnotherIsOwed`

**How it showed.** Mirrors that closed every connection kept a waiting Go client's budget for handshakes in debt. A hostile one answered a stalled read just ahead of the good one, and then fell silent. The next read took 7 to 12 s.

**The cause.** By the fix of [E5](E5-watch-stalls-after-a-halt.md), a stalled read is owed one connection to a mirror in 30 s, because that lasts 30 s. The first fix of [R12](R12-crowd-collapses.md) closed it after 4 s unless it had won.

**The fix.** A stalled read's connections last 30 s again. Only those that confirm a denial are brief, and they draw on no budget.

**The cost.** After a stalled read, a client holds a place at each mirror for 26 s longer.

**Run.** The test failed six runs of six without the fix, and passed ten of ten with it.
