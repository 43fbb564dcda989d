# XO1: A released batch's own plans were refused if their keys had capitals

**State:** fixed. **Found by:** a tester. **Test:** `guide_tickets.txt`; `TestGamesGiveWhatTheLibraryDoes`

**How it showed.** `ticket run --plans` said `unknown field "Title"` of the file that `bd7d54a` had made the batch from. Calls that were written so got status 400.

**Cause.** [DT18](DT18-relay-changes-a-label.md)'s first fix also refused a field in another case, which by itself changes no result.

**Fix.** Case is ignored again, and a field that comes twice in any case is refused. The plans of an existing batch are read leniently, since the batch proves each. It costs nothing.
