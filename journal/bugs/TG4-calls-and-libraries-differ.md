# TG4: A relay misread null, and TypeScript refused a small weight

**State:** fixed. **Found by:** a tester. **Tests:** `TestADocumentThatIsNullIsLeftOut` and `js/test/game.test.js`

**How it showed.** `"receipt": null` got status 422, which means a false receipt, and a null `commitment` or `accepted` got 400. TypeScript's `pick` refused 0.0000001, which a relay takes.

**The cause.** A field for a document kept null as its text. JavaScript prints that number as `1e-7`.

**The fix.** The decoder leaves out any document that is null. TypeScript writes such a number out, and still refuses an exponent in a string.

**The cost.** None. No result has changed.
