# T5: One mirror ended the process of a client in Node 20

**State:** fixed. **Found by:** a tester. **Test:** `an answer that ends inside a trailer fails the call, and does not end the process`

**How it showed.** A mirror closed its connection in the middle of a chunked trailer, and the client's process exited with 1. No `catch` helped.

**The cause.** The `fetch` of Node 20 trips an assertion there, outside any promise.

**The fix.** In Node the package has an entry point of its own, `js/src/node.ts`, which sends requests with `undici` 6.29. Browsers are not affected.
The other way was to drop Node 20, which would have left its users with the crash.

**The cost.** The package has a third dependency. A global `fetch`, or a proxy that is set on it, applies only if it is passed as the option `fetch`.

The test fails on 023d439. The tester's case passes over real sockets, and so does its control.

A second tester sent 5,440 broken answers, and the process lived.
