# T13: An entrant's name turned an honest draw red

**State:** fixed. **Found by:** a tester. **Test:** `is not made red by names that begin as documents do`

**How it showed.** If the first name on a public list was `{"entries":[`, visitors got a red verdict. A list that was added as a file could pass for a receipt, a plan or a proof in the same way.

**The cause.** The page told a list from a document by patterns in its first bytes, which entrants choose.

**The fix.** A file counts as a document only if all of it is one JSON object with that document's keys (`kindOf`), or if it is given as the receipt and its name ends in `.json`.

**The cost.** A document is parsed once more.

**What was run.** The test fails on 023d439. The tester's script passes, with its controls.

A second tester tried a list of JSON records, which was red if its file's name ended in `.json` (AP5).
