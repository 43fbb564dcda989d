# PH5: The counts of groups were drawn

**State:** fixed. **Found by:** a tester. **Tests:** `TestTheCountOfEveryClassIsAskedAboutAndNoPupil`, and `addGroups` in the shared cases

**How it showed.** Under each class of a school stood a row such as "Anzahl 1a; 10", and each was an entrant.

**The cause.** Sums were sought only among amounts, and these rows count rows.

**The fix.** A few whole numbers in a column are in doubt if most are the size of the group beside them. [The design](../asking-before-drawing.md) has the options.
