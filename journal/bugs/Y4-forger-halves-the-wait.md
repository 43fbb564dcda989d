# Y4: A forger could halve the time that honest mirrors have to show a handover

**State:** fixed. **Found by:** a tester. **Test:** `TestAForgedLineageCostsAnHonestServerNoSecondRequest`, `needs no second request of a server, after it has taken a lineage that the server lacks`

**How it showed.** Clients read the latest round, and were idle through a handover. The retired keys made three handovers of their own. The honest mirror took 0.45 s for each request, which is within
the 0.75 s of [G3](G3-retired-keys.md). Of 32 Go clients, 10 then gave a forged `Latest`. When the forger made no handover, none of 16 did.

**Cause.** The honest mirror had given a round, so it was asked only after the forger's seal had brought the forged lineage. It was asked from the client's newest handover, which it lacks, and so had to be asked again from the first.
Both requests had to fit into one wait, each with a handshake of its own. TypeScript asked in the same way.

**Fix.** A comparison asks each mirror from the newest handover that this mirror has shown, or that the client had from its caller. That is on the true lineage, so an honest mirror's first answer holds the conflict.

**Cost.** After a handover, each mirror's next answer holds it, though the client has it already. A Go client that is given an old committee reads all later handovers from every mirror, as one with no committee does.

**Run.** Both tests fail without the fix. With real programs, all 16 Go clients then stopped with a conflict. TypeScript was shown only by its test.

A second tester read the change and its tests, and found no fault, but made no run of real programs against it.
