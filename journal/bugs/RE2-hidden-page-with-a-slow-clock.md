# RE2: With a slow clock, a wait in a hidden page is late

**State:** open. **Found by:** a tester. **Test:** `a hidden page with a slow clock is on time after a halt`

**How it showed.** TypeScript clients had the option `hidden` and a clock that was 40 s slow. After a halt, one had its round 10.8 s after the mirror. Beside a good mirror and one that gave an old round as the latest, four of six were over 40 s late (P42, P43).
With a right clock, or with neither halt nor liar, none took over 0.8 s. No value was wrong.

**Cause.** This is what [RD3](RD3-slow-clock-sleeps-through.md) left. A hidden page holds no stream, and sleeps for up to 20 s between reads of the latest round, which may look current though it is old.

**What is left to try.** No fix has been tried. A hidden page could ask every mirror for its own round every few seconds, for as long as it waits.
