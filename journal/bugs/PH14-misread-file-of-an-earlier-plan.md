# PH14: A file that an earlier plan misread is called false

**State:** fixed in part. **Found by:** a tester. **Tests:** `TestAFileThatAnEarlierPlanMisreadIsNotCalledFalse`, and `TestALargeFileThatAnEarlierPlanMisreadIsNotCalledFalse`, which is expected to fail

**How it shows.** A file in UTF-8 was committed with `--encoding macintosh` by a release that did not state its reading, so its accents were garbled. That file is red as the draw's list, as it was in that release.

**Cause.** For a file that is sound UTF-8, the search tries only that and Windows-1252, and takes those for all.

**The fix.** Before a text with a byte above 127 is called false for a plan that states no reading, it is read in each of the 31 other encodings that keep ASCII.
If one gives the plan's list, or the cells whose hash the plan binds, the answer is that the checker cannot tell. It does not pass, since it shows other names than were drawn.
The encodings share the tries of one search, with two each at least. A forged list with an accent stays red, which `docs/vectors/readings.json` checks in both languages.

To doubt every such file would have been shorter, but would have made amber any forged list with an accent.

**What remains.** In a large file the tries run out before a rare encoding meets the columns that the organiser chose unasked. Unless the plan binds the file's cells, it is then still called false.
A review showed that with 200 kB, read as `macintosh` with the last name first. The plain list passes.

| option | why not |
| --- | --- |
| Give no verdict once the tries run out | Nearly every large list has an accent, so most large forgeries of an earlier plan would go from red to amber. |
| Give each encoding a whole search | A refusal would take up to 31 times as many imports, and that of 200 kB takes seconds already. |
