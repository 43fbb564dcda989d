# ZO2: The page was red for a large batch's true receipts

**State:** fixed. **Found by:** a tester. **Test:** "is not red for receipts that are too large to read", in `web/test/verdicts.test.js`

**How it showed.** In Firefox, a ticket with 1.2 GB of true receipts gave "This is not the list of a valid draw", in two runs of two (P83). With a short file it was green.

**Cause.** The page decodes a file into one string. Beyond the browser's limit that fails, which passed for "not JSON", and so the file was judged as a list.

**Fix.** A file that opens like JSON and has over 500 MB is not judged. The message gives the limit, and points to the command.

**Cost.** Firefox may be able to read larger files, and refuses them too. The tester's script was not run again.
