# UH1: A clock that had stood still kept a retired committee in office

**State:** fixed. **Found by:** a review. **Test:** `TestAClockThatStoodStillDoesNotKeepARetiredCommitteeInOffice`

**How it showed.** In a test, a member's clock stood just before a handover, while its peers were seven blocks past that. It heard them, and learned of the handover.
It then stored a seal on the certificate of the retired committee alone, so a thief of those keys could have forged that committee's last blocks. A mirror runs the same code.

**Cause.** A committee's certificate is proof enough until its successor takes office ([QA2](QA2-mirror-fills-a-forged-past.md)), and only the clock said when that was.
The hearings of [FO2](FO2-frozen-clock-holds-no-hearing.md) did not change that.

**Fix** (`history.Checker.isAboutToTakeOffice`). The clock no longer counts once the server has checked a certificate of the successor. A hearing that brings a handover checks one, if any source has such a seal.
The old committee's blocks are then proved by the later ones.

**Cost.** No format has changed. A server that lags at a handover fetches the successor's block before the old committee's last ones. If no source gives it that block, it waits for 5 s.

**Run.** The test fails without the fix. It was not played on real processes.

A reviewer saw the test fail with the fix taken out, and found no way round the fix by reading, but did not play it on real processes.
