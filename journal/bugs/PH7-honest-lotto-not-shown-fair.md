# PH7: An honest lotto was not shown to be fair

**State:** fixed for an announced ID. **Found by:** a tester. **Tests:** `web/test/lotto.test.js`, `cmd/tallyglass/testdata/draw_announce.txt`, `TestOnlyAnAnnouncementInTimeDatesALateID`

**How it showed.** Every lotto that registered after its closing time had the headline "This draw is not shown to be fair", until the player pressed a button.

**Cause.** Bets can be bound only after closing, so nothing on the chain was older than that.

**Fix.** The ID is [announced](../announcing-an-id.md) first.

**What stays.** The tester also closed the page before a raffle was registered, and opened it again after the closing time. That draw stays amber, and rightly: nothing of it reached the chain in time.
