# L9: The page's tests asked a mirror that had not yet caught up

**State:** fixed. **Found by:** CI. **Test:** the set-up of `web/test/page.test.js`

**How it showed.** Once, on a crowded machine, the first `draw commit` of the page's tests got 503, "this server is catching up", just after the devnet had printed round 1. It was not reproduced.

**The cause,** by reading. The devnet takes that round from any server, and the tests took it for a sign that the mirror was ready. Since [S1](S1-one-word.md), a mirror
names no latest round until it has heard an upstream and holds all that was due at its start. So the 503 was right.

**The fix.** `startDevnet` also waits until each mirror gives a latest round, and fails if one never does. No test's limit or assertion changed.
