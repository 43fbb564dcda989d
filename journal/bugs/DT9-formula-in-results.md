# DT9: An entrant's name ran as a formula in the table of results

**State:** fixed. **Found by:** a tester. **Tests:** `cmd/tallyglass/testdata/draw_asking.txt`

**How it showed.** LibreOffice showed the winner `=1+1` as 2.

**The cause.** Only the plain list guarded names.

**The fix.** Results and winning bets get the same space, also before a quote, which a spreadsheet would take off.

**The cost.** A script that reads such a name must trim it.
