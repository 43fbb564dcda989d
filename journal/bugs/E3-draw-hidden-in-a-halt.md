# E3: In a halt, a restarted server withholds the stamp of an overdue draw

**State:** open. **Found by:** a tester. **Test:** `TestAServerThatStartsInAHaltGivesTheStampOfAnOverdueDraw`

**How it shows.** A draw is confirmed, and the beacon halts before its round. A mirror that restarts then, or loses all its upstreams, answers 503 for that ID until the halt ends, though it holds the block.
The tester showed that on real processes. Nothing false is said. The test fails as expected.

**Cause.** It is the cost of [D6](D6-old-folder-takes-back.md). An earlier run may have said `drawn`, so the server may not say `registered`, and it withholds the whole answer.

**What is left to try.** Give the stamp with a fifth status, which says nothing of the round. Clients read only the stamp. The checkers in `lab` judge that field, and D6's test demands the 503, so all of those would change too.
`draw find` would also have to show a registration whose round it cannot get. No fix was tried.
