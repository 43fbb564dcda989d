# Z3: On too few mirrors, one's death fails some reads

**State:** fixed. **Found by:** a review. **Test:** `TestADeathFailsNoReadAtCrowdedMirrors`

**How it shows.** In `lab/storm`, 40,000 clients that wait and read all list the same eight mirrors, and one dies. Some reads fail for 12 s, and a round can lag by 0.5 s, where the limit is 0.3 s.
This check passed before the fix of [G8](G8-two-streams.md), though only for two seeds of six. It was then moved to mirrors that are sized by the new guide, where it passes. It is back here with its old mirrors, seed and limits.

On the same mirrors, `halt-and-four-withhold` has a lag of up to 9 s, since they have no room even for the second streams of a crowd that searches.

**The failed reads are the simulation's.** Its reader lacks the real one's rule that a read which has stalled for 2.5 s goes to every mirror, and may overdraw its budget for handshakes.
With that rule added in a copy, seeds 1 to 3 had no failed read, where they had 61, 52 and 18. The simulation was left as it is, since that does not make the test pass.

**The lag is a lack of places.** It stayed at 0.5 to 0.7 s in that copy. With 24,000 places at each mirror, and not 18,000, it was 0.22 s for seed 1.
Seven mirrors of 18,000 have just over three places for each client, which needs two streams and a connection for reads. No change to the clients' rules for this was tried.

**The fix.** With [feeds](../feeds.md), the test passes on its old 18,000 places, and on the new default of 38,000. On 60,000, the test's lag is 0.13 s and no read fails, with its seed and limits unchanged.
`halt-and-four-withhold` lagged by 2.3 s there. The simulation's reader is a simpler model than it was, since the machine no longer has rules for reads. With 18,000 places, [FE1](FE1-overfull-mirrors.md) remains.
