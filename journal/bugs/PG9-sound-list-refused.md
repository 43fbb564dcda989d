# PG9: A plain list of eight was refused

**State:** fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult` and `js/test/importer.test.js`, `TestSumsAreFoundAndHonestListsSeldomDoubted`

**How it showed.** Four rows of 2, 1, 5, 1, 1, 3, 1, 1 were taken for sums.

**The cause.** Read upwards, 5 is a sum after a group of one, and the two rows beyond it were then its footer.

**The fix.** Rows may follow a lone small sum only if it is the total of all above it.

**The cost.** No more sums are missed. Some short sound lists are still doubted, as in [the design](../reading-what-people-see.md).
