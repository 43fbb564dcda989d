# FA2: nginx refused most of a network's ordinary look-ups of draws

**State:** fixed. **Found by:** a tester. **Test:** `TestNginxPassesANetworksLookUpsOfRecentDraws`

**How it showed.** Twenty Go clients in one network each looked up a recent draw at the same moment, through the shipped nginx, with the mirror 10 ms behind it. Of 100 calls of `Stamp`, 90 failed with 429. Nobody attacked.

**Cause.** This came with the attempt at [H6](H6-look-ups-behind-nginx.md), which allowed each network 2 look-ups at once.

**Fix.** That limit is taken out.

**Cost.** H6 took one network again, where it had taken eight, until it was fixed in another way.

**Runs.** The test fails with the limit. With real programs, no call of 100 fails without it, and none fails straight at the mirror.
