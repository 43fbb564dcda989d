# DT18: A relay changed a label unseen

**State:** fixed. **Found by:** a tester. **Test:** `TestBadRequestsAreToldWhy`, `TestGamesGiveWhatTheLibraryDoes`

**How it showed.** Two labels that were cut in the middle of different emoji gave one result. A repeated field, one in another case and a stray bracket were taken, and the weight `1e-05` was refused.

**Cause.** `encoding/json` puts U+FFFD for half a character, and is lenient about the rest.

**Fix.** Calls, and the plans of `ticket batch`, are decoded by the second version of Go's JSON package, which refuses all four. A weight's exponent is expanded exactly.

**Cost.** One more dependency, until Go ships that package. A caller must spell fields as the guide does.
