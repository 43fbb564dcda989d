# PG11: A private list was saved under a public name

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/verdicts.test.js`

**How it showed.** That happened after a look-up by the ID alone.

**The cause.** An ID does not say that a draw is private, which was taken for public.

**The fix.** Only a link that says so gives the public name.

**The cost.** None.
