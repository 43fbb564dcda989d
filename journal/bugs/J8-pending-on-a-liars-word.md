# J8: A lying mirror can call a registered draw pending for ten minutes

**State:** not a bug. **Found by:** a review. **Test:** `TestOneHonestServerIsEnoughToFindADraw`, `TestAPendingDrawGetsTheStampThatReachesFurthest`

**What was admitted.** Blocks are made ten minutes before their rounds. A mirror can leave out the newest, and so show a true but old stamp. The TypeScript client believed the first such answer, and the page has only one mirror.

**What is true now.** Both clients hear every server before they say "pending", so one good mirror is enough (P55). For TypeScript that was fixed as [N2](N2-pending-on-one-word.md).

**Why no design can do better with one mirror.** A mirror that withholds a block cannot be told from one at which it has not arrived. And the page comes from that mirror, which could as well change it.
So the page says "as far as this mirror shows", and only what the stamp proves: that the draw cannot be before a given time. Nothing was changed here.

A second tester checked this verdict by reading, and agrees.
