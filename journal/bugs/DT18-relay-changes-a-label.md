# DT18: A relay changed a label unseen

**State:** fixed. **Found by:** a tester. **Test:** `TestBadRequestsAreToldWhy`, `TestGamesGiveWhatTheLibraryDoes`

**How it showed.** Two labels that were cut in the middle of different emoji gave one result. A repeated field and a stray bracket were taken, and the weight `1e-05` was refused.

**Cause.** `encoding/json` puts U+FFFD for half a character, and is lenient about the rest.

**Fix.** Calls, and the plans of `ticket batch`, are decoded by the second version of Go's JSON package, which refuses all three. A weight's exponent is expanded exactly.
Another tester found two more of the kind, which are refused too: a card that is null became an empty one, and `/lock` with no `contents` locked an empty bid.

**Cost.** One more dependency, until Go ships that package.
