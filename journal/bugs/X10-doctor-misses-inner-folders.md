# X10: The doctor passed folders that the service could not write

**State:** fixed. **Found by:** a review. **Test:** `TestWhatTheServiceCannotUseDeepInItsFoldersFailsTheCheck`, `TestRootIsToldToCheckAsTheServicesUser`

**How it showed.** A command such as `restore` that is run as root leaves folders and files that belong to root. The tests show that `doctor` found no fault with paths inside the two folders that its user could not use.

**Cause.** It tried to write only in the data folder itself, and in that of the signing record. Run as root, it could write anywhere.

**Fix.** For a member and a mirror, it checks every path below the folders. Run as root, it fails if a folder belongs to another user, and otherwise warns that it has learned nothing.

**Cost.** It takes a look at every file of the history. A check as root of another user's folders now fails.

**What was run.** The tests were seen to fail without the fix. It was not played on real processes.

A second tester found that the documents run `doctor` only as the service's user, and that it passed another chain's folder ([AX4](AX4-doctor-passes-another-chain.md)).
