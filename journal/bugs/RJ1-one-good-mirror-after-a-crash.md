# RJ1: Just after a crash, a crowd's search overwhelms its one good mirror

**State:** open. **Found by:** a tester. **Test:** `TestOneGoodMirrorIsEnoughJustAfterACrash`, which is expected to fail.

**How it showed.** In `lab/storm`, eight mirrors of 13,333 clients crash for a second. If seven hold rounds back within 9 s of that, a client goes up to 8.1 s without a round. P30 allows 5 s. The release e9cccf82 has the same rules as [the table's](../back-after-a-crash.md#the-promises) first row, and so the same bug.

**Cause.** Most clients have not yet rejoined the good mirror, and all dial it at once. Their handshakes take it 6.7 core-seconds (calculated), and the promise leaves 2.4 s.

**What would mend it.** No order of dialling can: that mirror must sign for the whole crowd within the time. It needs more cores, or a way back without a handshake, as leases have.
