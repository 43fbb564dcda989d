# XL1: Formats disguised a row from the checker

**State:** partly fixed. **Found by:** a tester. **Tests:** `TestEachFileGivesItsRightResult`, `TestAWorkbookThatLooksDifferentDoesNotPass` and `js/test/importer.test.js`

**How it showed.** `verify` said nothing of a row in the format `;;;`, of 500 shown as 5, or of 3 shown as 300.

**The cause.** A format with no place for the value was taken for none, and the former rules never compared what is shown with what is stored.

**The fix.** Such a row counts as hidden, by either rules. So an import asks, and every checker names it.

**The second fix.** A workbook still passed if a row had since been hidden, coloured white, or added as formulas. There are too many such ways to look for, so a plan now binds a workbook's bytes.
Its `source` begins with a mark, by which a checker knows to pass no other workbook. A plan without the mark is judged as before.

**The cost.** A workbook that is saved again is amber, and so is its export as CSV if that holds more than the list. A checker of `bd7d54a` calls a new plan's own workbook amber if that holds more than the list, and one of `a16f3d4` refuses the plan.

**The third fix.** No import noticed a cell that was disguised from the start. In both languages, a row now counts as hidden if its name or tickets are struck out, under 4 points, hatched, or too near the colour of their cell.
Colours are worked out from the theme, the palette, tints, runs of text and number formats. The same goes for a cell under a picture, or under a conditional format that would hide it. `TestARowInWhiteIsNotDrawnUnasked` and 32 shared cases show it.

**Its cost.** No condition is worked out, so a rule that whitens zeros puts its whole range in doubt. A rule that only highlights does not. A checker names such rows, and changes no verdict.

**What is left.** A plan of an earlier release, or of a text file, binds no looks. It is the same, byte for byte, as the plan that a release made of a workbook with the row hidden, so no checker can refuse the one and pass the other. It names the row.
A claim does not show the mark, so [the same holds with only an ID](XL1b-old-claim-changes-its-verdict.md).
And a disguise can lie where no import looks: in a font of symbols, an indent, a table's style, or two conditional formats together. That list has no end, since what a font shows is not even in the file. The plain list shows every entrant.
