# WB3: A pool of readers that was enlarged still loses reads

**State:** open. **Found by:** a tester. **Test:** none of its own; it is a case of [G7](G7-burst-of-reads.md)

**How it shows.** As in [WC2](WC2-steady-line-wobbles.md), but the pool went from 120 workers to 400, which rested for up to 20 s. Four pools of 30 lost waves of up to 243 reads, one of them minutes later (P35). Of 12 that had 400 from the start, none did.

**Cause** (read, and not traced). The line's level stays that of the small pool until 30 s pass with no record. Until then it has no margin.

**No fix was tried.** The level could rise to each peak that has counted as growth. But a line that keeps growing would then be cut only now and then.
