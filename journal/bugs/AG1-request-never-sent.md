# AG1: A mirror that never got the request counted as asked

**State:** fixed. **Found by:** a tester. **Test:** `TestAServerThatAReadNeverReachedDoesNotCountAsAsked`, `TestASilentServerCountsAsAsked`

**How it showed.** One mirror of three denied every round, and the two honest ones were well and 200 ms away. Amid 1,000 reads, a Go client said
`ErrNotYet` of a public round, in 2 runs of 3. It did not with no liar, or amid 10 reads.

**Cause.** The requests to the honest mirrors ran out of time in the client's own queue ([G7](G7-burst-of-reads.md)). That looked like their silence, so
the liar's word was the only one, and was passed on.

**Fix.** A request that was never sent, while its mirror was answering others, has an error of its own. A read with such a failure passes no denial on.

**Cost.** In a halt, a client with more reads than one of its mirrors can answer gets `ErrUnavailable` for some, in place of `ErrNotYet` or a `StaleError`.
A mirror that answers slowly on purpose can bring that about. A silent one cannot, which the second test guards.

**Run.** The first test fails without the fix. The same scene on real programs then gave no denial in 3 runs.

A second tester made 1,000 reads at once beside a liar in TypeScript, and all succeeded.
