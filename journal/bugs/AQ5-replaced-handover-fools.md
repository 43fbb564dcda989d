# AQ5: A handover that a resume replaced fools an empty member

**State:** open. **Found by:** a review. **Test:** `TestAHandoverThatAResumeReplacedFoolsNoEmptyMember`

**How it showed.** In a test, six prompt peers showed no handover, and one showed a certified one. The empty member took it. The test plays no `resume`, but gives the answers that would follow one.
By reading, a mirror does the same, and a server does not start if the honest sources show a different handover ([J9](J9-empty-mirror-first-lineage.md)).

**Cause.** A resume can have a second block certified at one height ([X7](X7-lost-handover-returns.md)), and the first certificate stays valid. A source that shows no handover counts as one that is behind.

**Why it is open.** No code was tried. A peer's later block would contradict the handover, but a thief of retired keys shows just such a block against a true handover.
Telling the two apart needs a certified record of each resume, which is a change of format.
