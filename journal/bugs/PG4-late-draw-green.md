# PG4: A late draw was green from its receipt

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/verdicts.test.js`, `cmd/tallyglass/testdata/draw_asking.txt`

**How it showed.** The same files were amber after Look up.

**The cause.** Only a look-up asked when the claim's block was begun.

**The fix.** A receipt's stamp is judged alike. `verify` and `find` say `late`. Their status stays, since `--draw` is the reader's word that they had the ID in time, as the page's button is.

**The cost.** A receipt does not say what its handovers changed. The page asks its mirror, and with none it may be amber needlessly. The commands go by the lookahead that they know.
