# RE2: With a slow clock, a wait in a hidden page is late

**State:** fixed. **Found by:** a tester. **Test:** `a hidden page with a slow clock is on time after a halt`

**How it showed.** TypeScript clients had the option `hidden` and a clock that was 40 s slow. After a halt, one had its round 10.8 s after the mirror. Beside a good mirror and one that gave an old round as the latest, four of six were over 40 s late (P42, P43).
With a right clock, or with neither halt nor liar, none took over 0.8 s. No value was wrong.

**Cause.** This is what [RD3](RD3-slow-clock-sleeps-through.md) left. A hidden page holds no stream, and it slept for up to 20 s between reads of the latest round, which may look current though it is old.

**Fix** (`js/src/client/client.ts`). A hidden page asks every mirror for its own round about every 3 s, until its clock says that the round is due within 3 s. It then reads the round just after that time, as before.
A first version went on asking until the due time. With a right clock and a silent mirror, its last request then made the round 5 s late, which a test now guards against.

**Cost.** A hidden page that waits for a distant round sends each mirror a request every 3 s, where it sent one mirror a request every 20 s. One that follows the rounds at a period of 2 s sends no more than before.

**What it leaves.** A browser may slow the timers of a hidden page, which no program can prevent.

**What was run.** The test fails without the fix, and passes with it. So does one with clocks that are 4 to 60 s slow, beside a mirror that is as far behind and a silent one. Both run on a fake clock. The tester's run with real processes was not repeated.

A second tester made 264 hidden waits on a real network, with clocks up to 40 s slow, beside a lagging mirror, a silent one or both. None was over 4.9 s late, where the old client was up to 10.7 s late. By reading, just over 5 s is
possible with a clock that is about 4 s slow and a silent mirror, but 144 tries did not show it.
