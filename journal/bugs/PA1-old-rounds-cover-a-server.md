# PA1: A client that had been idle for hours missed a handover, and gave a forged round of the past

**State:** fixed. **Found by:** a developer. **Test:** `TestAServersRoundsCoverNothingAfterABreak`, `js/test/streams.test.js`

**How it showed.** A Go client followed two mirrors, and was then idle for an hour. Meanwhile the committee retired, and one mirror got its keys. The client then gave that mirror's forged round 1, though the other was honest and answered in 0.1 s.
The TypeScript client asked no server for its lineage in that case either.

**Cause.** Since [G3](G3-retired-keys.md), a mirror that has given a round was not asked for its lineage for a day, before any answer up to the next epoch. That round proves who holds those epochs, but not that they are still in office.
So the client knew of no successor, and did not make the comparison of [Q6](Q6-retired-keys-forge-their-past.md).

**Fix.** A mirror's rounds excuse it only while the client has followed it, since it was last asked, without a break of a minute, or since [PB1](PB1-short-break-covers-a-server.md) of one block if that is less. A streamed round counts for that, and so does a heartbeat in place of the client's next round, so a halt is no break.
In Go a mirror's latest round counts too. A round that is read by its number no longer does, since it may be long past.

**Cost.** After a minute without a word from a mirror, the next answer waits for its lineage, and so for up to 0.75 s beside a silent one. A Go client that reads rounds by number asks the mirror that it reads from as often as the others.
In a halt, a mirror that gives no stream is asked as often as at other times. If the period is over half a minute, mirrors that stream may be asked as well.

**What was run.** Both tests fail without the fix. `TestAServerThatGaveNoLineageIsAskedAgainWithin90Seconds` had expected that an idle client spares the mirror whose round it has read, and now expects it to ask. The case was not played on real processes.
