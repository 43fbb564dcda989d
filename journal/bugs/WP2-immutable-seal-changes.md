# WP2: An immutable seal changes its evidence after an empty disk

**State:** open. **Found by:** a tester. **Test:** `TestAnImmutableSealIsTheSameWhicheverEvidenceCameFirst`, expected to fail

**How it shows.** A mirror serves `/chains/HASH/v1/epochs/E/seal` as `immutable`, restarts with an empty folder, and serves other bytes there, again as `immutable`.
In two runs, 30 and 31 of 54 seals changed. After a restart on the same folder, none did.
Only `evidence` and the ETag differ. Both seals are valid, and no round's value, pin or certificate changes.

**Cause.** A server keeps whichever certificate of the pin it got first, and serves that as `evidence`. The API's description admits only that this may differ between servers.

**No fix was tried.** Once the next block is sealed, a server could give the decided certificate as `evidence`, as tiles do, and call the seal immutable only then.
