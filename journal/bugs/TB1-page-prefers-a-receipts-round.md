# TB1: At a draw's own address, the page showed a forged receipt's winner in green

**State:** fixed. **Found by:** a tester. **Test:** `web/test/verdicts.test.js`

**How it showed.** On a real devnet with an honest mirror, in Chromium and Firefox. A reader opened a draw's ID, and added the list and a receipt whose round a retired quorum's keys had forged.
The page said that the draw checks out, and printed the true value beside the false winner.

**Cause.** The page drew from the round inside the receipt, and never compared that with the round that it had looked up.

**Fix.** A receipt is refused unless its round has the number and the value of the one that the ID gives. That costs nothing.

**Run.** The test fails in Chromium on the page without the fix, and passes with it.

A second tester ran the first one's script again on a real devnet. Both browsers refused the forged receipt, and both controls were green.
