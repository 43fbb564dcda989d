# SD1: Beside a slow disk, colluders can outlast the sealed rounds

**State:** open. **Found by:** a developer. **Test:** `TestProposersThatLockAMemberCostNoMoreWritesThanSilentOnes`

    go test ./internal/member/order -v -run ProposersThatLock -slow-members 120

**How it shows.** 39 colluders propose first, and a 40th member's syncs take 2 s. Each colluder shows its polka to one honest member.
The vote then takes 342 s on a fake clock, and the height about 400 s (calculated), where 322 s are sealed (P21, P94). Rounds are late, and none is wrong.
By default the test has 19 members. Their vote takes 65 s, and 34 s if the colluders are silent.

**Cause.** A lock leaves only when a quorum's disks hold an intent for it. The colluders withhold their precommits, so the turn waits for that lock, and the lock for the slow disk.
So each such turn costs up to two writes, which the lookahead does not allow for.

**How likely it is.** The sealed rounds cover 19 to 29 such proposers in a row. Among 120 members in a random order, 20 in a row have a chance under 2^-38 at each height (calculated).
Before [the change for slow disks](../slow-disks.md#the-worst-height), that disk halted a bare quorum with no attack at all.

**Why it is open.** No mend is both small and sure. All of these are only argued.

| option | why not |
| --- | --- |
| A member whose lock waits too long precommits nothing. | Its record may hold that lock already, and a restart or a copy would send it. That is two ballots for one step. |
| A member that knows the quorum to be slow locks only after it has seen others do so. | Somebody has to lock first. |
| A longer lookahead | It would take about 4 minutes more (calculated), which every registered draw would wait for. |
