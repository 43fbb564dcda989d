# BS1: A passing read error sent a write to the file that a spare hides

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAPassingReadErrorHidesNoWrite`, `TestTwoPassingReadErrorsInARowHideNoWrite`

**How it showed.** A mirror's openings were in a spare folder, beside the old one, as after fsck. For 6 s, opening the spare failed with `EIO`. The mirror wrote three openings to the old file,
and at its next start it logged them as damaged. With the seals' folder it came to lack a seal. No reader was refused a round in these runs.

**Cause.** The fix for [AO2](AO2-spare-overlooked.md) still took damage, in opening a spare, to mean that there is none.

**Fix.** When a spare cannot be opened, the listing of its folder says whether it exists. That costs a listing, and only after an error.

**What is left.** If that listing fails too, and the old file then opens, the write is still hidden. The second test shows that, and is expected to fail. It was not tried on real processes.
Such records are later found missing or damaged, and are fetched again. To fail the write instead would stop a server at every start if one block of a large folder had gone bad for good.

**What was run.** The first test was seen to fail without the fix. On real processes, with the errors injected by strace, the old file was written in both runs of the final script before the fix,
and not in the one run after it. The control passed before the fix.
