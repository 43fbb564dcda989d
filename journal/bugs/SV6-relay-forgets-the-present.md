# SV6: After the lookahead shrank, a relay forgot the present

**State:** fixed. **Found by:** a tester. **Test:** `TestAWindowKeepsThePresentWhenTheLookaheadShrinks`

**How it showed.** After a motion from 20 minutes to 6, a relay gave 503 for rounds of the present tile.

**Cause.** It estimated the present by taking the new lookahead off blocks that had been begun with the old one.

**Fix.** The present is its newest round. Only while it has none does it estimate, by the longest lookahead that the chain has had.

**Cost.** On such a chain, a relay may fetch a few more blocks at its start.
