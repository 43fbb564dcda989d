# UD6: The page and the command judged a ticket's file differently

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/lotto.test.js`, `cmd/tallyglass/testdata/guide_tickets.txt`

**How it showed.** The page refused true files with a byte order mark, in UTF-16, or indented. It was green beside a forged line with a repeated key. The command refused a ticket and its receipt in one file.

**Cause.** The page picked lines with a lenient parser, and the command took only one ticket for a code.

**Fix.** Both split a file into objects, read each strictly that may have the code, and check all that do.

**Cost.** A file of only other tickets is red on the page, as one other ticket was already.
