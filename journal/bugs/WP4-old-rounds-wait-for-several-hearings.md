# WP4: With most mirrors dead, reads of an earlier committee's rounds take up to 16 s

**State:** open. **Found by:** a tester. **Test:** that of [KB25](KB25-reads-wait-out-a-hearing.md), which shows one such wait

**How it shows** (two runs of two). One member had renewed, three mirrors of five were dead, and none was pinned. Of about 3,400 Go reads of random old rounds, 240 and 282 took over 5 s, and the slowest 16.3 s (P36).
With no renewal, the slowest took 2.5 s. TypeScript reads took up to 7.5 s in one random run. The answers were right. Blocks were 2 and 8 s long, and the default ones may be milder.

**Cause** (read, and not traced). A retired committee's block needs its pin confirmed, so each new height needs a hearing, and those run one at a time. Later calls drop questions that have grown stale, so a read's wait can begin again.

**No fix was tried.** A read could keep the questions that were put after it began, and so end within two hearings. That changes the hearings' rules, which must go through the model first.
