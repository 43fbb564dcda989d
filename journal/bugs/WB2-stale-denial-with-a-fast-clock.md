# WB2: With a fast clock, a read still passes on an old "not yet"

**State:** open. **Found by:** a tester. **Test:** `TestAServerThatDeniedARoundIsAskedAgainThoughTheClockIsFast`, expected to fail

**How it shows.** As in [WP1](WP1-early-denial-outlives-its-time.md), but the client's clock was 1 s fast. Four of six Go reads, and five of six in TypeScript, said "not yet" about 5 s after the round was out. With no mirror hung, every denial came before the due time.
TypeScript did so with a right clock too, where its one good mirror took 0.8 s (six of six), or its thread was busy for that long (two of two).

**Cause** (read). A denial is put again only if the clock said that it was early. Go looks when it asks, and TypeScript when it handles the answer.

**No fix was tried.** A read could ask again whenever a denial is over 0.7 s old, whatever the clock says. That would add requests in every halt, so it needs a test under load.
