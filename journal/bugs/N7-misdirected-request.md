# N7: One mirror that answered 421 hung the TypeScript client for good

**State:** fixed. **Found by:** a tester. **Test:** `a request ends on time though its fetch ignores the signal, as undici's does after a 421`

**How it showed.** A mirror answered 421 with a body that it did not finish, and then stalled in its answer to the repeated request. `register` never returned, though two good mirrors were listed.
Two such reads kept both places in the line, and every later read hung too.

**The cause.** Node's `fetch` repeats a request after a 421, and then no longer ends it when its signal is aborted. The client's deadlines only aborted that signal.

**The fix.** Every request, and every read from a stream, ends when its signal does, whatever `fetch` does. That alone leaves the stalled socket open.

The test fails without the fix. The tester's script passes on real processes.

A second tester kept the stalled answer alive with single bytes, and found [AT6](AT6-421-keeps-the-program-alive.md).
