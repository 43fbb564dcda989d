# CM5: With every member down, status blamed the address of a mirror

**State:** fixed. **Found by:** a tester. **Test:** `cmd/tallyglass/testdata/operate.txt`

**How it showed.** `status --url MIRROR` exited with 2 and said to check `--url`, though the beacon had halted (P67).

**Cause.** A mirror that reaches no member has no view to pass on, and the command took that refusal for any other failure.

**Fix.** The command says that the members are all down or the mirror is cut off, and exits with 1.

**Cost.** A mirror that is only cut off also gives 1, since it cannot tell the difference. So does the mirror of a retired chain, where `testdata/retired.txt` had expected 2.

**What was run.** The test asks the real API of a server that has no view. It fails without the fix, and passes with it.

A second tester asked a real mirror whose members were all killed, and one that was cut off, and both gave 1.
