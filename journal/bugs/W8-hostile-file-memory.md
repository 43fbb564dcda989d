# W8: A hostile file of 20 MB took a checker gigabytes

**State:** fixed. **Found by:** a tester. **Test:** `TestAHostileFileIsRefusedInLittleMemory`, `a hostile file is refused before all of it is in memory`

**How it showed.** A receipt of empty drums took `draw verify` 2.2 GB before it was refused.

**The cause.** Decoding made a whole struct of each `{}`. `strictjson` then encoded those again, and built trees of both texts. TypeScript's parser made a map of each.

**The fix.** A document of over 64 KiB is first read against its type, and is refused at an unknown key, or at an item that is too short to be one. The two texts are compared by hashes, with no trees.
TypeScript refuses a text with more arrays and objects than a true document of its length can have. The same documents are accepted as before.

**The cost.** A long document is read twice more. Memory is still in step with a file's size: the worst that we could make, a result of empty drums, took 732 MB for 20 MB.

**What was run.** Both tests fail on 023d439, where the files took 94 to 394 times their size. The tester's script passes, with its control. The real command took 75 MB for the receipt
of empty drums, where 023d439 took 2,191 MB. The short tests of `draw`, `beacon`, `spec` and `evidence` also pass when every document, however small, is read against its type.

A second tester checked honest receipts and a hidden list of up to 100,000 items in Go and TypeScript, which all passed, and saw a hostile file of 21 MB take the page about 520 MB.
