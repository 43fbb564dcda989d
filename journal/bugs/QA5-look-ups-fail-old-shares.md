# QA5: In a halt, refused look-ups of a draw made reads of old shares fail

**State:** fixed. **Found by:** a review. **Test:** `TestRefusedLookUpsFailNoReadOfOldSharesInAHalt`

**How it showed.** In the test of [FA3](FA3-look-ups-fail-the-past.md), with `Shares` of an old round in place of `Get`.

**Cause.** That read named no round, so the client counted it with the look-ups that the mirrors had refused, and did not move on to them.

**Fix.** It names its round, which costs nothing. The TypeScript client keeps no such account, and retries every failed read ([R10](R10-slow-reads-in-typescript.md)). That was checked by reading.

**Run.** The test fails without the fix.
