# KB26: A test of a lying server had a race of its own

**State:** fixed. **Found by:** CI. **Test:** `TestALiarThatIsAskedFirstChangesNothing`

**How it showed.** The case "the newest round" failed once in CI, and once in an audit's 1,786 runs, with "it reaches round 14, and lacks the openings of rounds 1 to 12".

**Cause.** Its wait read the store twice: first for holes, and then for the newest round. A store with no round has no holes. Between the reads the honest server gave rounds 13 and 14, which opened one.

**Fix.** It reads the newest round first. No check or limit changed. With a sleep of 10 ms between the reads, the audit saw the old order fail 115 times in 300, and the new one never.

**Cost.** None.
