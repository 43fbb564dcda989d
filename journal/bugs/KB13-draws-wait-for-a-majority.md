# KB13: A draw waits while half of the listed mirrors are dead

**State:** open. **Found by:** a review. **Test:** `TestOneGoodMirrorOfTwoGivesADraw`, expected to fail; `TestARegistrationThatLacksConfirmationsSaysSo`

**How it shows.** `Stamp` and `Register` do not return, though one mirror of two is good. `Accept` refuses a postmarked ticket, and `Find` fails for one.

**Cause.** A draw needs a majority or a pin, since the one mirror that answers may hold a retired quorum's keys. Going on without would trade the wait for [a forgery](G3-retired-keys.md).

**Mended so far.** A `Register` that runs out of time now says that confirmations are lacking.
