# HS1: Under false accusations, the head start stays off after a restart

**State:** open. **Found by:** a tester. **Test:** `TestTheHeadStartReturnsUnderFalseAccusationsOn32Cores`, which needs `-crowded`

    tallylab chaos bad-parts --members 120

**How it shows.** 39 colluders deal wrong parts, accuse honest dealers and withhold their shares. An honest member then loses its disk.
The head start needs that member, and was not back 40 s later. Rounds went on with 81 plain shares, and none was wrong. [It was seen once,](../head-start.md#the-colluders-at-full-size) in the only run at that size.

**Cause.** Not known. The gossip takes a step only after it has handled every waiting message, at low priority, and each false accusation costs a pairing.
With 120 members on 32 cores those steps may be seconds apart. The scenario passes at 7 and 31 members.
