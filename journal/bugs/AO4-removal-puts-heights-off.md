# AO4: Colluders could use a pending removal to make every height outlast its block

**State:** fixed. **Found by:** a tester. **Test:** `TestColludersCannotUseARemovalToPutEveryHeightOff`

**How it showed.** By reading the fix for [C2](C2-motion-without-a-quorum.md), and then in a test of 25 members. It was never released, and was not shown on real processes.
A signed motion removes three honest members. The colluders keep their links to all honest members but one, and vouch for nothing. So every honest maker proposes the removal, and that one member withholds the vouch that each needs.

**Cause.** Only the last f + 1 makers left a removal out. At 120 members their wave begins after 65 s, and up to 80 other blocks are checked first (calculated). A block covers 60 s,
so the sealed rounds would run out, for as long as the motion was valid.

**Fix.** From wave 2 on, a maker also leaves removals out if it has found one in a valid block of an earlier wave. At 120 members that wave begins after 35 s. Wave 1 is left as it was, since it may only be racing a slow first maker.
What is valid, and what is vouched for, has not changed.

**Cost.** A height that reaches wave 2 after a removal was tried carries none, and the motion waits for the next. Colluders can still make each height take two waves more, until the motion expires.

**What was run.** The test was seen to fail without the fix. It was not played at 120 members.
Another tester read it as colluders would, and found no fork and no new way to hold a removal back. Colluders in all of the first four places can still put one height off to wave 3.
