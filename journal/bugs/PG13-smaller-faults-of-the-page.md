# PG13: Smaller faults of the page

**State:** partly fixed. **Found by:** a tester. **Tests:** `web/test/lists.test.js`, `web/test/keeping.test.js`, `web/test/clock.test.js`, and `web/test/verdicts.test.js`, with one that is expected to fail

**Fixed.** A match's file or a saved round is no longer called a false list. Titles in other scripts name their files. The confirmation shows that there are more places than entrants,
or only one entrant for a line of names. A verdict is scrolled into view when a file is added.

- For a time in the repeated autumn hour, the page asked for a spelling that its field could not take. It now asks whether the first or the second is meant.
- An organiser's own draw asked for a file that the browser holds. A button now adds it. It is not added unasked, since it names everybody.
- A second draw was asked about only if its list and form were the same. The title is now enough, so a weekly raffle takes one more click.
- Long names broke the printed bracket. Its pieces are now smaller for longer names, and each has the title and the ID.
- A fast clock had the mirror blamed, and a slow one hid a dead mirror. The page now also measures the time since the last round came.

**Open.** A file of proofs with [a changed salt](PG5-forged-files-checked.md) passes if no other file has the true one. A salt is bound only within a hash with its name, so nobody can check it without that name, which the file is there to hide.
Binding it apart would take another tree, and so cannot help any plan of today's format. The result is right all the same. That entrant is not found, and is told that this proves nothing.

**Why no checker can do better with today's plans.** Without the list, a true salt is as random as a false one. So whatever refuses the changed file refuses the true one too, and every private draw would lose its verdict.
These were weighed for new plans, and none was built:

| option | why not |
| --- | --- |
| The file has the salts' key, or the organiser's signature | Whoever changes a salt strips that too, and the file then passes as an earlier release's. |
| The plan has a hash of all salts | It would work for a full file. But released checkers refuse a new field, and the same list would give another plan after an upgrade. |
| That hash stands in `source` | `bd7d54a` takes it, but an imported list needs that field, and `a16f3d4` refuses it. |
