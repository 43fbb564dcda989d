# PR1: One name that hung stalled a Node program

**State:** fixed. **Found by:** a tester. **Test:** "names that hang delay no other" in `js/test/dial.test.js`

**How it showed.** One of eight mirrors had a name that got no answer. A read failed within a minute, later ones took 2.5 s, and the program's own look-ups took over 10 s.

**Cause.** Each new connection began a look-up that nothing can cancel, and Node runs two at a time.

**Fix.** A name has one look-up at a time, rests after a failure, and keeps its last addresses. [Dialling](../dialling.md) has the options, the costs and the limits.
