# E5: A Go watch stalled for 20 s after a halt, beside one dead mirror

**State:** fixed. **Found by:** a tester. **Test:** `TestBadMirrorsCannotSpendTheHandshakeThatAReadNeeds`

**How it showed.** One mirror of three was dead, and clients both watched and read through a halt. With a period of 0.5 s, some then waited 16 to 21 s for a round that both living mirrors had.
Reads of the past took over 5 s or failed, also with a period of 2 s. It still showed after the fix of [G8](G8-two-streams.md): 18 and 19 s.

**Cause.** All mirrors share one budget for the handshakes of reads. The dials of the dead mirror kept it at the limit of its debt. Meanwhile, each attempt at a stream took the
reads' connection to a good mirror, so they had none, and could not open one. A hostile mirror that closes its connections does the same, so refunding refused dials would not have been enough.

**The fix.** A read that has stalled for 2.5 s may open a first connection to a mirror that has had a stream, whatever the budget says, unless reads have dialled that mirror within 30 s and no stream has taken a connection since.
A first version did so for every mirror, and gave a client that only reads more handshakes than `TestOverloadedMirrorsGetFewHandshakes` allows. The TypeScript client has no such budget.

**The cost.** At most one more handshake for each mirror in 30 s, and one for each stream that is opened, while reads stall.

**Run.** The test failed with reads of up to 10 s, and passes. In two runs of the tester's script, no client waited over 3.6 s, and no read failed or took over 5 s.
