# R6: The Go client said "not yet" on the word of the mirrors that held its streams

**State:** fixed. **Found by:** the promise check. **Test:** `TestMirrorsThatFeignAHaltAreNotBelieved`

**How it showed.** A mirror that had a client's stream was stuck, or feigned a halt. `Get` of a round that good mirrors had held for over a second
failed with `ErrNotYet`, after asking one mirror. [R6b](R6b-not-yet-in-typescript.md) is the same bug in TypeScript.

**Cause.** To spare the mirrors in a real halt, one denial was believed if the streams lacked the round too. But the streams came from the same mirrors.

**Fix.** The streams excuse no denial of a round that is due. After two denials, every other mirror is asked. [G2](G2-false-not-yet.md) has the cost, and
the case of a slow clock.

**Run.** The test fails on 023d439. The promise check's steps were not run again for this file.
