# DT15: `lock` refused rounds within the lookahead

**State:** fixed. **Found by:** a tester. **Test:** `TestALockWaitsForASealWithinTheLookahead`; `js/test/lock.test.js`

**How it showed.** On a chain for draws, the guide's `lock --in 2s` was refused in up to 12 of 24 tries, with "a lock reaches only about 16s ahead".

**Cause.** A block is begun one lookahead ahead, but only the next one seals it. Both libraries failed at once on a missing seal.

**Fix.** They wait for the seal of a round within the lookahead, until its deadline. `--in` chooses its round anew while it waits, so the time counts from when the file is made.

**Cost.** A lock may take a block. On a chain for draws, a block's first round is sealed only at its deadline, so nothing can be locked to it. The error says to choose a later one, and `--in` does so.
