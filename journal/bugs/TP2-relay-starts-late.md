# TP2: A relay takes over 5 s to start if its first mirrors hang

**State:** open. **Found by:** a tester. **Test:** none

**How it shows.** It took 5.1 s with the first 4 of 9 hung, and 6.1 s with 9 of 19 (P100).

**Cause.** `upstream.FindChain` asks for the genesis in the list's order, with a hedge of 1 s. No fix has been tried.
