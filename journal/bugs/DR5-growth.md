# DR5: Growth handed an old quorum to those that may collude

**State:** fixed. **Found by:** a review. **Test:** `TestNoMotionHandsAnOldQuorumToThoseThatMayCollude`

**How it showed.** Four members grew to ten. Three founders, who were within the new f, gave round 1 a second value that verified.

**Cause.** Colluders never erase their keys, and nothing compared a committee's f with earlier quorums.

**Fix.** `motion`, `sign` and `submit` refuse a motion that raises f to any earlier quorum, unless forced. `sign` must do so too, since a colluder may be the one who drafts and submits.

**Cost.** A chain of 120 can grow to 243, and not to 319. One of 4 can grow to 9.

**What lost.** A rule for blocks would have refused the true history of chains that have grown already.

**On real processes.** Before the fix, four members grew to ten by four motions, with no refusal. After it they grew to nine, and all three commands refused the tenth. The forgery itself was shown only by the review's unit test.
