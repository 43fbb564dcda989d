# CM1: An empty flag turned its check off

**State:** fixed. **Found by:** a tester. **Test:** `TestNoFlagOfAnyCommandTakesAnEmptyValue`, `TestAnEmptyVariableDoesNotOverrideTheFile`, `cmd/tallyglass/testdata/draw_register.txt`

**How it showed.** `draw verify --bets ""`, as from an unset variable, checked no bets and exited with 0.
By reading, an empty `--pin`, `--restore-from`, `--organiser`, `--weight-column` or `--config` also passed for a flag that was left out. And an empty variable such as `TALLYGLASS_MEMBER_RESTORE_FROM` turned off the setting in the file.

**Cause.** Each command had to tell an empty flag from a missing one by itself, and only some did, as after [H8](H8-small-faults-of-the-commands.md).

**Fix.** The check that every command line passes refuses any empty value, with exit status 2. An empty variable counts as unset.

**Cost.** A script that passes an empty flag, even `--title ""`, must leave it out. A setting in the file can be cleared only in the file.

**What was run.** All three tests fail without the fix, and pass with it.

A second tester gave `draw verify` empty flags and searched the laboratory, the tests, `deploy` and the guides for any, and the fix held, but `operate.txt` no longer tried an empty address or folder past that check, so it now sets those in a file.
