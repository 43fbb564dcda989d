# PH14: A file that an earlier plan misread is called false

**State:** open. **Found by:** a tester. **Tests:** `TestAFileThatAnEarlierPlanMisreadIsNotCalledFalse`

**How it shows.** A file in UTF-8 was committed with `--encoding macintosh` by a release that did not state its reading, so its accents were garbled. That file is red as the draw's list, as it was in that release.

**Cause.** For a file that is sound UTF-8, the search tries only that and Windows-1252, and takes those for all.

**Why it is open.** There are some forty encodings. To try each would slow every refusal, and to doubt them all would make amber any forged list with an accent. The plain list passes, and so does the file with the same flag. New plans state their encoding.
