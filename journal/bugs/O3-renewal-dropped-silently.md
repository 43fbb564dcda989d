# O3: The replacement of an operator key was dropped, and every tool reported success

**State:** fixed. **Found by:** a tester. **Test:** `TestARenewalWhosePlaceAnotherTookIsNotCalledSettled`, `TestScripts`, `TestEmergencyChanges`

**How it showed.** Two renewals were drafted together, and so got one version. Both were submitted with success, and the first was carried. The second, which replaced the operator key, was logged as settled, and the runbook then had the true key file replaced.

**Cause.** `submit` had no case for an equal version, and a member called a renewal settled as soon as its seat had reached that version, by whatever keys.

**Fix.** `submit` refuses a second renewal of one version. A member shows a renewal that was overtaken, and never carried, as `held back`. `doctor` gives the seat's operator key, and the runbook has it compared before the old file goes. `TestEmergencyChanges` follows that step, and was not run without the fix.

**Cost.** The line `held back` stays until the operator deletes that request's file.

**What was run.** The tests were seen to fail with the fix taken out. The tester's script passed once, as did its control.
A second tester found by reading that `submit` only warns of a twin for the next term if a renewal for this term waits too, which leaves it to `held back`.
