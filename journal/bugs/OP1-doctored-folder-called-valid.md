# OP1: `audit` called a doctored data folder valid, and its member then served a wrong value

**State:** fixed. **Found by:** a tester. **Tests:** `TestAFolderIsNotValidIfAServerCouldFindAForgeryInIt`, `TestAFolderThatACrashLeftIsValid`, `TestAnAuditOfARangeDoesNotVouchForTheFolder`

**How it showed.** The runbook lets an operator take somebody else's data folder after `audit --dir`. One such folder had a false opening in its redo file alone, and another had a
false certificate in a sealed block whose rounds were still to come. Both were called `valid`. The member then served a second value for a round, or a seal that does not verify, for good. It took no keys.

**Cause.** A server believes any record whose checksum is right. The audit checked only what a read gave for the rounds that were published, and it read the store without the recovery that a start makes.

**Fix.** Without `--from` and `--to`, the audit covers all that a server could ever take from the folder, and says so in a line that begins with `folder`. With either, it says `unchecked`.

- `Inspect` replays the redo file and the tip's seal in memory, so it shows the store that a start would make.
- `Store.Survey` reads every file of seals and openings, spares too, and holds each sound record, whatever the index says. All copies of a record must agree. Two copies of a seal may end with different certificates, and both are verified.
- Every copy of the lineage must be part of the verified one, and no copy of an index may claim a head that no record proves.
- `Audit.RunWhole` goes on through the newest seal and every copy of the tip, with their claims and shares as far as those are held.
- What cannot be checked is refused: a link, a file that cannot be read, and a file of seals that begins above the sealed height, which a later handover could cut into other slots.
- The advice for a damaged folder was to start its member. It now says so only of one's own folder.

Commitments, shares and claims beyond the head need no check, since each read holds them to their header, and none is served without it ([K8](K8-leftover-shares.md)).
A server verifies `genesis.json` and the evidence whenever it loads them. The marks and `unheard.json` can only make it more careful.

**What an audit cannot see.** Whoever holds a retired quorum's keys can make a folder that ends before their handover, and is valid in itself. Only other servers can contradict that.

**Cost.** An audit reads the seals and openings twice more, and checks one more lookahead of blocks. That was not timed. An honest folder now gets exit status 2 if its store holds a link or is one,
has a file that cannot be read, or has a hole among the seals to come. No format has changed, and a server writes as before.

**What was run.** Without the fix, all 19 doctored folders of the first test were called valid. With it, the tester's two cases end with status 1 on real processes, and the undoctored folder of the second is valid.
A member and a mirror were each killed 36 times with `kill -9`, on a chain with renewals, and their folders were valid every time (at `--depth transcripts`).
