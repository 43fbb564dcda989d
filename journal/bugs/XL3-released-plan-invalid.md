# XL3: A released plan was invalid with its own file

**State:** fixed. **Found by:** a tester. **Tests:** `TestAReleasedPlanIsFoundInItsFile`, `TestManyRowsInDoubtDoNotKeepTheSearchFromLaterColumns`, `js/test/importer.test.js`

**How it showed.** A shop's export with prices such as 2.50 no longer gave its plan's list.

**The cause.** The fix of [PG2](PG2-one-word-chooses-the-column.md) reordered the answers for the name, by the former rules too. Taking the prices for tickets puts every row in doubt, and trying those one by one used up the search.

**The fix.** The former rules keep their order. Today's first try all columns with one fate for the rows in doubt.

**The cost.** One more search before a wrong file is refused.
