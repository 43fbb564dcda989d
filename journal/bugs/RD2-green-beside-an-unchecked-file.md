# RD2: The page was green beside a changed receipt or list

**State:** fixed. **Found by:** a tester. **Test:** `web/test/verdicts.test.js`

**How it showed.** A reader dropped a changed receipt together with the plan and the list, and the page said that the draw checks out. So it did for a changed list beside a file of proofs,
and for a changed receipt of a draw that is called Hidden Gems. The names that it showed were the true ones (P58).

**Cause.** The page has two boxes. It sorted dropped files by their names, and a later file replaced an earlier one without a word. At a draw's address, the check did the same if both boxes held receipts, or both held lists.

**Fix.** If a drop has two files for one box, the page checks none, and names them in amber. Two receipts or two lists in the two boxes are amber too.
The last telling word of a file's name now picks its box, so the draw's own name does not. At a draw's address, the receipt's box is shown whenever it holds a file.

**Cost.** A reader who drops a true receipt and its plan together must drop the files again without the plan.

**Runs.** The test fails on the old page. In the tester's script, in Chromium, two of the three wrong greens are now amber and one is red, and the true files of Hidden Gems are green.

A second tester dropped 18 other sets of files and got no green beside a changed file, though a link with a changed list or result is green once a true file is dropped in its place.
