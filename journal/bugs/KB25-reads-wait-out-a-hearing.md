# KB25: With half of the mirrors away, a read takes 2.5 s

**State:** open. **Found by:** a review. **Test:** `TestHalfOfTheMirrorsCostAFirstReadLessThanASecond`, expected to fail

**How it shows.** With no majority and no pin, nearly every read takes 2.5 to 2.7 s. `a16f3d4` promised a first read in under a second.

**Cause.** The client gives the others that long to refute the answer. [XS4](XS4-failure-covers-later-reads.md) and [XS5](XS5-patience-not-spent.md) show that each way to shorten the wait let a forgery through.
