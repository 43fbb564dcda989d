# C6: Approvals that do not count made a motion too long

**State:** fixed. **Found by:** a tester. **Test:** `TestApprovalsThatDoNotCountNeverMakeAMotionTooLong`

**How it showed.** One signer's copy had 5,500 true signatures by keys without a say. `collect` and `submit` refused the whole motion.

**Cause.** `Committee.CheckDraft` measured the motion with all its approvals.

**Fix.** It drops those that do not count first, and so does `submit` in the file that it writes. Copies are merged by one sort, where each approval had cost a copy of all the others.
`collect --out` keeps every signature on purpose, since its draft may be older than a signer's operator key. This costs nothing.

**What was run.** The tests were seen to fail with the fix taken out. On real processes, the tester's story `padded-motion` passed once, as did the control.
A second tester read the change, and found no way to break it.
