# L11: A refusal that crossed its round was held against an honest mirror

**State:** fixed. **Found by:** a tester. **Test:** `TestARefusalThatCrossesItsRoundCostsNoHandshake`

**How it showed.** `TestALateBeaconStartsNoStampede` failed about once in a thousand runs, with "1 new connections, though no mirror failed".

**The cause,** from a trace of such a run. A mirror rightly said that a late round was not out. A stream gave the round before the Go client had judged that answer.
The client then saw a denial of a round that it knew to exist, counted the mirror as failed, and dialled another for a round that it already had.

**The fix.** A refusal is judged once, by what the client had seen when it asked. A read of the latest round ends if the round has come meanwhile. It costs nothing.

**What was run.** The new test holds the read up at that very point. It failed 3 runs of 3 without the fix, and passed 30 of 30 with it.
