# WB1: A hung mirror holds up a Go read of a transcript for 70 s

**State:** open. **Found by:** a tester. **Test:** `TestASilentServerHasFiveSecondsThoughItsAnswerMightBeLarge`, expected to fail

**How it shows** (three processes of three). One mirror of four was paused in a halt of 8 s. `Transcript` of a due round took 70 s, and then failed as overdue. With none paused it took 1.4 s, and `Get` took 7 s.

**Cause** (read). A request has 5 s, and a second more for each 64 KiB that its answer may have, even if no byte has come. Seals and shares should have the same fault. The TypeScript client does not.

**No fix was tried.** An answer's head could have 5 s, and only its body more. A busy mirror queues costly answers before it sends their heads, so that needs a test under load.
