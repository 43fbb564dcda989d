# AP5: An honest list whose file's name ended in `.json` turned its draw red

**State:** fixed. **Found by:** a tester. **Test:** `is not made red by the name of a list's file`

**How it showed.** A draw was made from `tickets.json`, with a record on each line. Put in the box for the list at the draw's address, it gave "This link or file is damaged". The same bytes as `tickets.txt` were green, and so were both on 023d439.

**The cause.** The fix of T13 took any such file that was no whole JSON object for a damaged receipt.

**The fix.** The name counts only for a file that was given as the receipt. What is put in the box for the list is read as a list, unless it is a whole document.

**The cost.** None. A `.json` file that is dropped outside both boxes is still taken for the receipt.

**What was run.** The test fails without the fix, and passes with it.
