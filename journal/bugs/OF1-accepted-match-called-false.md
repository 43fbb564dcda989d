# OF1: `match compare` called another player's accepted match false

**State:** fixed. **Found by:** a tester. **Test:** `TestAMatch`; `js/test/game.test.js`

**How it showed.** Two honest players compared the files that `match accept` had printed, and got status 1, which means a false commitment.

**Cause.** The second file was read only as a bare commitment.

**Fix.** Both languages take either form, and check the server's signature in both. It costs nothing.
