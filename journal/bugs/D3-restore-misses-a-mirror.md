# D3: restore said that nothing was missing, without having heard a slower mirror

**State:** fixed. **Found by:** a tester. **Test:** `TestARestoreWaitsForEveryServerThatIsStillAnswering`, `TestScripts`

**How it showed.** With one mirror cut off at round 20 and a slower one at round 150, `restore` printed `round 20` and `missing nothing`.

**Cause.** It went on after 2 s if any one server had answered.

**Fix.** It waits for every server's first try, for up to a minute, and looks at the store again when all work has stopped. It prints `missing nothing` only if every server said how far it reaches, and the old records were read.
Otherwise it prints `nothing that is known`, and a line `unchecked` for each silent server, and for `--recent`. The exit status is then still 0, or any one named mirror could fail every restore.
The help and the runbook now say that what the folder held before is checked by its checksums, and that `audit` verifies it.

**Cost.** A mirror that hangs costs its timeout, and one that drips up to a minute.

**What was run.** The tests were seen to fail with the fix taken out. On real processes, the tester's story `restore` passed once, as did the control.
A second tester ran 78 restores from a running beacon, some with a dead server named, and all succeeded.
