# RC3: One draw made all rounds of its block wait for a majority

**State:** fixed. **Found by:** two testers. **Test:** `TestADrawHoldsUpNoOtherRoundOfItsBlock`

**How it showed.** With one mirror of two down, a relay gave no dice for ten rounds around a ticket's. It was also reported as TP4.

**Cause.** Both clients noted the drawn height, and not the round.

**Fix.** They note the round.

**Cost.** None.
