# L8: A test of the links failed about once in 500 runs

**State:** fixed. **Found by:** CI. **Test:** `TestOneLinkCannotHoldAMessageOfEachClass`

**How it showed.** The test said "it holds 0 bytes, or was not refused". Alone, it failed in 7 of 3,500 runs, and the product's code for links had not changed.

**The cause** was in the test. It stopped a member and opened a bulk lane in its name in the same instant. When a fast lane ends, a member closes the peer's bulk lane too,
and now and then that was already the new one, before anything had been read from it. A real peer just dials again.

**The fix.** The test lets the old lanes end first. No time passes on its clock, and no assertion changed. It then passed 6,000 of 6,000 runs.
