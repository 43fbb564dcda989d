# E1: A passing read error at a handover ended a member

**State:** fixed. **Found by:** a tester. **Test:** `TestAnErrorThatComesAndGoesDoesNotFailARepair`, `TestAResumptionIsRefusedAtTheStartIfTheHeightsCannotBeListed`

**How it showed.** Listing `keys/pending/heights` failed now and then while another member renewed its keys. The member ended, though no write had failed.

**Cause.** Each new committee had the folder listed three times, and only the first listing took an error for damage.

**Fix.** It is listed once. If that fails, the folder is set aside as before. A record that has just been resumed is then discarded, since the folder may have shown work on a later height.

**Cost.** An operator may have to resume such a member again.

**Runs.** Both tests fail without the fix. The tester's script is sound.

A second tester read the change and ran the script again, and found no fault.

**Later.** A member now [waits for a folder that it cannot list](../unreadable-files.md), so nothing is set aside. `TestWhatCannotBeReadIsNeitherAbsentNorMoved` has taken the place of the test.
