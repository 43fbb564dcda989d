# YT2: A closed pipe ended a command between showing a code and registering it

**State:** fixed. **Found by:** a review and a tester. **Test:** `guide_tickets.txt`, `TestACommandThatPrintsForEverEndsQuietlyWithItsReader`

**How it showed.** With 5,000 plans, `ticket batch | head -1` printed a code, and ended without a word. The batch was not registered, and had no `tickets.jsonl`.
`ticket run | head -1` left no receipts. `draw commit 2>&1 | head -1` showed an ID, and saved no plan. Each was seen once on a devnet, and not after the fix.

**Cause.** Go ends a program with SIGPIPE when it writes to a closed output, so the code that handles a failed write never ran. Only the servers ignored that signal.

**Fix.** Every command now gets an error from such a write. A batch's files are finished all the same, and its claim is sent.
A command that has nothing else to report ends quietly, with the status 141 that a shell showed before. A devnet stops its servers first, and `sign` signs nothing that it could not show.

**Cost.** `ticket batch | head -1` now waits for the registration. A command that prints a report line by line may end with its verdict's status, and not with 141.
