# SV5: A relay forgot rounds while it sent them

**State:** fixed. **Found by:** a tester. **Test:** `TestARelayFinishesARangeThatItHasForgottenMeanwhile`

**How it showed.** A slow read of a range got 200 and a third of its body, if a new tile began meanwhile.

**Cause.** A tile was erased as soon as it ceased to be recent, and a range fetched what it lacked only at its start.

**Fix.** A range does so before each piece. The newest old tile is also kept, for readers that found it recent a moment ago. To hold a range's tiles until it ends would have let slow readers take any amount of memory.

**Cost.** One more tile in memory.
