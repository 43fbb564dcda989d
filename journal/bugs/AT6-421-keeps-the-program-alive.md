# AT6: One mirror kept a program in Node from exiting

**State:** fixed. **Found by:** a tester. **Test:** `a request that gets a 421 is not repeated, since nothing could close the second one`

**How it showed.** A mirror answered 421, and then sent one byte a second in answer to the repeated request. All calls ended, but the program still ran after 45 s.

**The cause.** [N7](N7-misdirected-request.md) ended the call, and left its connection to undici's limit of five minutes. Every byte starts that limit again.

**The fix.** The client's own `fetch` fails a request that gets a 421, and does not repeat it. A caller who passes Node's `fetch` as an option still has the leak.

The test fails without the fix. The tester's script passes on real processes.

A second tester played the scene again, and the program exited.
