# PH4: An entrant with a role was taken for the header

**State:** fixed. **Found by:** a tester. **Tests:** `addRoles` in the shared cases

**How it showed.** Twelve pasted rows of a name, a tab and "Participant" gave a header, and lost the first entrant.

**The cause.** One known word settled the header, wherever it stood.

**The fix.** A known word settles nothing if it comes again in its column, or if it may be a role and follows a cell that is shaped like most below. [The design](../asking-before-drawing.md) has the options.
