# Q1: A server that was behind gave a short list of committees, with no error

**State:** fixed. **Found by:** a review. **Test:** `TestNoCommitteesAreListedOnTheWordOfAServerThatIsCatchingUp`, `lists no committees on the word of a server that is catching up`

**How it showed.** A client whose only server was catching up listed one committee of four. `tallyglass get --lineage` prints that list, and exits with 0 if the call succeeds.

**Cause.** Such a server says so by naming no total. `Committees` in Go, and `committees` in TypeScript, did not look at that.

**Fix.** Both fail as unavailable unless some server names a total.

**Cost.** They also fail while every listed server has restarted in a halt, and so does `draw commit` on a chain that has had a handover.

**Run.** Both tests fail on cf67b38. It was not shown on real programs.

A second tester read the fix and its callers, and found no fault. It was not tried on real programs.
