# KB20: A leaver's test failed on crowded cores, and three loose ends

**State:** fixed in part. **Found by:** CI and a review. **Test:** `TestALeaverThatWasDownErasesItsKeysAndStops`, `TestLongChainLeavesAPastThatVerifies`

**The leaver's test** had failed twice. With ten copies on one core, all ten failed, though the members kept agreeing. The test demanded spare cores in two ways.

1. It gave a single wait of 90 s to a round that was 32 blocks away, and those cost about 45 s of a core. It now follows the chain there, and fails if any one round takes 90 s.
2. With that mended, the leaver still kept its keys, in four runs of four. A leaver that has lacked an opening [stays](LO1-retired-links-close-over-lost-rounds.md) until the beacon is 64 rounds past its clock of that moment, and the starved chain was thousands behind.
   That rule protects rounds in a backlog, so it stays. The leaver's clock now runs at most a block ahead of the rounds, and its 90 s are counted in rounds.

On a chain that keeps up, the leaver has the same limit as before. But the test no longer bounds the chain's speed. Two more tests have the same wait, and have never failed.
We first changed those too. An independent review found the leaver's test as strict on erasing keys, but asked for that bound, so those two have it back. Four copies on one core then passed. We have no logs of the first two failures, so their cause is inferred.

**`tallylab longchain`** once ended in a panic, unseen. A test now runs it, and verifies rounds from the store that it leaves.

**A mirror once took 4 s to stop,** with an HTTP server that has since been replaced. It no longer shows: ten stops of a real mirror with 600 waits, streams and half-sent requests each took under 0.25 s.

**Round 1 has come 4.3 to 5.6 s late** in `power-cut`, `bad-proposals` and `flap`, once each and before any fault. The machine was overloaded each time, and the last two chains were late in the same second.
That points to a stall of the whole machine, so the known issues count it under [KB10](KB10-crowded-cores-at-120.md). But the cause is not proved, and no test shows it. Round 1 was on time in all of [KB11](KB11-flood-slows-heights.md)'s runs of 16 members on one core.
