# PG5: Forged files were called checked

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/verdicts.test.js`, `web/test/lotto.test.js`, `draw/parts_test.go`

**How it showed.** A ticket's false signature passed, a false path was called withheld, and a changed salt passed beside the true proof of entry, or had the true receipt blamed.

**The cause.** No result depends on those fields, so nothing checked them.

**The fix.** Each is checked against all that was given. If only one of two files can be true, and nothing shows which, neither is blamed or cleared.

**The cost.** A changed salt still passes if no other file has the true one, since no hash fixes it.
