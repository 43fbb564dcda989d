# ZF2: Beside a dead mirror, a program's own reads held its draw up

**State:** fixed. **Found by:** a review. **Test:** `TestABusyReaderBesideADeadMirrorHoldsNoDrawUp`

**How it showed.** One mirror of three was dead, and another had lacked a block for a second. A program that read once a second then had no confirmation for its draw within 5 s. This was seen only on the tests' simulated clock.

**Cause.** A draw asks again 2.5 s after the last question. Each read put a question to the dead mirror, and so put that off. TypeScript had the same rule.

**Fix.** Only a hearing's own questions count, in both clients.

**Cost.** None beyond the questions that a draw should have put.
