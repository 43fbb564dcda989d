# VD6: A forged receipt with its code in lower case passed beside the true one

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/lotto.test.js`, `cmd/tallyglass/testdata/guide_tickets.txt`

**How it showed.** The page and `ticket find` passed such a file. And only the command took receipts that had a line of other JSON among them.

**Cause.** [UD6](UD6-ticket-files-get-two-verdicts.md) read only the objects that have the code as it is printed. The page wanted every object to be a ticket.

**Fix.** Both read each object whose code is this one, however it is typed. On the page, one ticket makes a file of tickets.

**Cost.** Every code in the file is now read. That was not timed.
