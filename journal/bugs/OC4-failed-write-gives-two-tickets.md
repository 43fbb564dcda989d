# OC4: A failed write that cannot be taken back can give an order two tickets

**State:** fixed. **Found by:** a review. **Test:** `TestAWriteThatCannotBeTakenBackGivesNoSecondTicket`, and its twin in `js/test/folder.test.js`

**How it shows.** A registered sale's write fails, and the disk also refuses to shorten the file. The order is repeated, and gets a ticket in the next batch. After a restart, another repeat may get the first batch's ticket.
The test makes the write fail, and then puts the line back by hand. Node's office has the same code, and was only read.

**Cause.** An office recalls orders from every whole line in its folder. Of two batches that began in one minute, it cannot tell which came later.

**The fix.** An order is sold anew only if no file can hold it. If its write could not be taken back, that office refuses it as busy, and sells every other order.
The next office finds the line or does not, so the order has one ticket either way. That ticket is withheld if its batch was claimed without it.
A file that is no longer than what was saved now needs no shortening, so a disk that was only read-only for a moment blocks no order.

| option | why not |
| --- | --- |
| Try again to shorten the file at each repeat | The batch may be retired meanwhile, and that copy has the line too. It would need a lock between the two. |
| Let the later batch's line win | IDs do not order the batches of one minute. Both lines would still be drawn, and listed as sold. |
| Pass over lines that a stamp leaves out | An office would have to look batches up before its first sale. |

**The test was replaced.** The first one let the write be taken back, and put the line back by hand after the repeat. No office can notice that, so no fix of this kind could pass it.
Now taking back fails too. The repeat must be refused, and after a restart the order must be listed once, with the line's own ticket.
The first test's steps without the edit by hand are `TestAnOrderIsSoldOnceItsFailedWriteIsTakenBack`. The new test fails without the fix, in Go and in TypeScript.

**An independent check.** Offices in Go and in Node sold on a devnet while `strace` made every `truncate` fail. Each refused the repeat, and sold another order. After a restart, both languages gave the line's own ticket from either folder, and listed it once.
The new test asks more than the first about tickets. It no longer asks that the repeat be sold at once, which is the price of the fix.

**What remains.** By reading, a postmarked sale whose file can be neither flushed nor removed is listed as sold beside its repeat. Its ticket was never given out.
A folder in which an earlier release has already sold an order twice keeps both lines.
