# OC4: A failed write that cannot be taken back can give an order two tickets

**State:** open. **Found by:** a review. **Test:** `TestAWriteThatCannotBeTakenBackGivesNoSecondTicket`, which is expected to fail

**How it shows.** A registered sale's write fails, and the disk also refuses to shorten the file. The order is repeated, and gets a ticket in the next batch. After a restart, another repeat may get the first batch's ticket.
The test makes the write fail, and then puts the line back by hand. Node's office has the same code, and was only read.

**Cause.** An office recalls orders from every whole line in its folder. Of two batches that began in one minute, it cannot tell which came later.

**What holds.** By reading, each ticket has at most one result. If the first batch was claimed before the restart, the claim leaves that line out, and its ticket is withheld. If not, both are drawn.

**Options.** The office could refuse the order until a restart, but a disk that was only read-only for a moment would then block it too, and its one ticket might be withheld.
To pass over lines that a stamp leaves out, it would have to look batches up before its first sale. Neither is built.
