# E3: In a halt, a restarted server withheld the stamp of an overdue draw

**State:** fixed. **Found by:** a tester. **Test:** `TestAServerThatStartsInAHaltGivesTheStampOfAnOverdueDraw`, `TestAStampIsTakenFromARefusal`, `js/test/handovers.test.js`

**How it showed.** A draw was confirmed, and the beacon halted before its round. A mirror that restarted then, or lost all its upstreams, answered 503 for that ID until the halt ended, though it held the block.
The tester showed that on real processes. Nothing false was said.

**Cause.** It was the cost of [D6](D6-old-folder-takes-back.md). An earlier run may have said `drawn`, so the server may not say `registered`, and it withheld the whole answer.

**Fix.** The answer is still a 503, which says nothing of the round, but it now holds the stamp. Both clients read nothing else of a look-up, and verify that stamp like any other.

**Cost.** A refusal has one more optional field, and can be as long as a stamp. Older clients ignore it. Where a mirror cannot even say that the round is overdue, `draw find` prints the registration, and then ends with an error.

**Run.** The three tests fail without the fix. In the tester's script, `draw find` at the restarted mirror now prints the registration, and then says that it cannot get the round.
