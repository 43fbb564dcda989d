# K11: A mirror that was to keep shares for "6m" kept them for six minutes

**State:** fixed. **Found by:** a tester. **Test:** `TestATimeToKeepSharesThatCouldMeanMonthsIsRefused`

**How it showed.** The tester suspected it, and the test then showed it. An operator who meant six months would have had nearly all of the mirror's shares deleted.

**Cause.** The setting was read as a Go duration, in which `m` is minutes.

**Fix.** A number followed by `m` alone is refused, with an error that asks for days, hours or seconds.

**Cost.** A mirror that did mean minutes does not start until its setting is written otherwise, such as `360s`.

**What was run.** The test was seen to fail without the fix. No mirror was run with that setting.
A second tester read the fix, and found that no document or script gives such a value.
