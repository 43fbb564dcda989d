# Z3: On too few mirrors, one's death fails some reads

**State:** open. **Found by:** a review. **Test:** `TestADeathFailsNoReadAtCrowdedMirrors`

**How it shows.** In `lab/storm`, 40,000 clients that wait and read all list the same eight mirrors, and one dies. Some reads fail for 12 s, and a round can lag by 0.5 s, where the limit is 0.3 s.
This check passed before the fix of [G8](G8-two-streams.md), though only for two seeds of six. It was then moved to mirrors that are sized by the new guide, where it passes. It is back here with its old mirrors, seed and limits.

On the same mirrors, `halt-and-four-withhold` has a lag of up to 9 s, since they have no room even for the second streams of a crowd that searches.

**The cause** of the failed reads has not been traced, and no fix has been tried. The simulated reader lacks the real one's right to overdraw its budget for handshakes when a read stalls, so real clients may do better.
