# PH11: No warning came of more winners than entrants

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/given.test.js`

**How it showed.** A list of 5 was confirmed for one winner. A draw of 30 from it was then registered with no question.

**Cause.** The confirmation was of the list alone, though its words also covered the empty places.

**Fix.** It is asked again if more places would stay empty than the organiser was told.
