# AP3: With no mirror, a committee that an older page had remembered guarded nothing

**State:** fixed. **Found by:** a tester. **Test:** `make no receipt green where only an older page has seen them retire`

**How it showed.** The page of 023d439 saw a handover. The new page, in the same browser and with no mirror, then showed a receipt that the retired keys had forged in green.

**The cause.** The older page kept only the newest committee's hash. The fix of T9b reads that, but with no mirror it compared a receipt only with the list of all committees, which was empty.

**The fix.** In that state, a receipt's own handovers must lead to the remembered committee. If they do not, the page says that it needs a mirror.

**The cost.** Until such a browser has reached a mirror once, it cannot check a true receipt from before the last handover that it saw.

**What was run.** The test fails without the fix, and passes with it. The find was made with the two real pages.
