# UK4: A restarted leaver left before it had handed on a round

**State:** fixed. **Found by:** a review. **Test:** `TestALeaverThatIsRestartedStillHandsOnItsRound`

**How it showed.** In a test, a leaver opened a lost round again, and was restarted. It linked with nobody, and would have erased its keys at once. The others might then have neither that opening nor a quorum of shares (P17, P19).

**Cause.** The 64 rounds of [LO1](LO1-retired-links-close-over-lost-rounds.md), and the committees that they are for, were kept only in memory.

**Fix** (`member.Services.resumeHandingOn`). A leaver notes those committees in the file `handing-on` beside its keys, before it links in them. A start that finds the file counts the 64 rounds anew. The file is removed when they are over.
Counting them from every start would need no file, but would hold up every leaver, and would not say in which committees to link.

**Cost.** One more file. Each restart within those rounds delays the erasure by up to 64 rounds. If the file cannot be written or read, the leaver acts as before.

**What was run.** The test fails without the fix. The case was not played on real processes.

A reviewer read the fix and found no hole, but did not play it on real processes.
