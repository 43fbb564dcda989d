# PH14: A file that an earlier plan misread is called false

**State:** fixed. **Found by:** a tester. **Tests:** `TestAFileThatAnEarlierPlanMisreadIsNotCalledFalse`

**How it shows.** A file in UTF-8 was committed with `--encoding macintosh` by a release that did not state its reading, so its accents were garbled. That file is red as the draw's list, as it was in that release.

**Cause.** For a file that is sound UTF-8, the search tries only that and Windows-1252, and takes those for all.

**The fix.** Before a text with a byte above 127 is called false for a plan that states no reading, it is read in each of the 31 other encodings that keep ASCII.
If one gives the plan's list, or the cells whose hash the plan binds, the answer is that the checker cannot tell. It does not pass, since it shows other names than were drawn.
The encodings share the tries of one search, with two each at least. A forged list with an accent stays red, which `docs/vectors/readings.json` checks in both languages.

To doubt every such file would have been shorter, but would have made amber any forged list with an accent.

**What remains.** In a file so large that two tries are all, a rare encoding is not tried together with columns that the organiser chose unasked, unless the plan binds the file's cells.
