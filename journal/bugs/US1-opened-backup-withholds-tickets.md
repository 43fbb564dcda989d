# US1: A backup that was opened during sales withheld the later tickets

**State:** fixed. **Found by:** a tester. **Test:** `TestACopyRegistersAndSellsNothing` and the others in `ticket/original_test.go`; `js/test/original.test.js`; `TestABatchThatWasCopiedInPartIsNotRegistered`; "copy opened beside it" and "take-over beside it" in `lab/offices`

**How it showed.** The tester copied a relay's folder while it sold, and started a second relay there to test the backup. 200 of 300 sold tickets were withheld for good, and neither office warned. It showed in nine runs of nine.

**Cause.** An office took the folder's lock for proof that the last seller had ended, and sent the claim of each batch that it found. A copy has a lock of its own, and the first claim for an ID is final.

**Fix.** In both languages, only the original folder sells and registers, until a copy is told to take over. `ticket run` had the same flaw for a batch's file that was copied only in part.
[Copies of an office's folder](../copies-of-an-office.md) has the options, the cost, and the copies that cannot be told.
