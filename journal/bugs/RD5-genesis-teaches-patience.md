# RD5: Mirrors that gave the genesis slowly cost a new client's read 2.5 s

**State:** fixed. **Found by:** a tester. **Test:** `TestServersThatGiveTheGenesisSlowlyCostTheFirstReadUnderASecond`, `js/test/client.test.js`

**How it showed.** Seven mirrors of eight gave the genesis after 0.7 s, and then hung. `tallyglass get 1` took 3.3 s in about half of its runs (P37). The TypeScript client had the same fault.

**Cause.** When two servers are slow together, a client waits longer before it asks another. It learned that from the genesis too, so liars could set its patience before its first read.

**Fix.** Neither client learns patience from the genesis.

**Cost.** If all mirrors are really slow, a client's first read asks more of them, as that of a client which was given its chain always has. Two slow mirrors can still make later reads more patient for 30 s.

**Runs.** Both tests fail on the old code. In the tester's script, the whole command took at most 1.52 s in 20 runs, and 1.55 s beside mirrors that were wholly silent.

A second tester read the change and ran its Go test, and found no fault.

A further tester had seven mirrors of eight give the genesis, the lineage or more, at once or after 0.7 s, and hang on the rest, in six ways. `tallyglass get` never failed in 36 runs, and took at most 1.52 s, against 1.54 s beside silent ones.
