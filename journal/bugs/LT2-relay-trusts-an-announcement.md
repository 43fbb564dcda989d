# LT2: The relay did not compare an announcement with the mirrors'

**State:** fixed. **Found by:** a tester. **Tests:** `TestALottoIsRunFromItsIDToItsPrizes`

**How it showed.** It was found by reading. Thieves of a retired quorum's keys could have made `/draw/verify` give an ID a false date.

**Cause.** It compared a receipt's round and its draw's stamp with the mirrors', but not the announcement's stamp.

**Fix.** It looks that up too, and refuses a receipt that differs.
