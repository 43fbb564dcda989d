# KB16: Colluders can keep whole blocks out of a large committee

**State:** open. **Found by:** a review. **Test:** `TestAMakersWholeBlockArrivesThoughColludersFillTheRoom`

**How it shows.** Colluders send a member large messages, and never finish them. An honest maker on protocol 1 then sends its block, and the member closes that maker's link. The test shows this on the real links and a fake clock, with the limits scaled down.

**Cause.** In a large committee a seat's own room is less than a block. The common room goes to those who were asked last (`mesh.Mesh.makeCommonRoom`), and a maker sends unasked. The pieces of protocol 2 fit in a seat's own room.

**How a chain comes to be on protocol 1.** An honest member must ask for it, by its operator's limit or an old release. With f colluders, one is enough at the founding, and the switch then waits until operators name them.
A member that is only slow or silent does not count, as `TestANewChainBeginsOnAnOlderProtocolOnlyIfAnHonestMemberAsks` shows.

**What was weighed.** Nothing was built. Room for a block from every seat would make [LB3](LB3-memory-among-300.md) worse. Ranking makers by their places would keep the link open, but such a committee's schedule has no time to send a whole block to all anyway.

**A later trial, not shipped.** Keeping the newest messages passed the test. The test of what that might break crashed, so nothing is settled.
