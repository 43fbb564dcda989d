# L14: The attacker of worst-order choked on its own flood, and hid no voucher

**State:** fixed. **Found by:** CI. **Test:** the scenarios `worst-order` and `patient-maker`

**How it showed.** `worst-order` failed twice in a row with "the attacker did not act", though every promise was kept. An earlier commit had failed so once, on overloaded cores.

**The cause** was in the test. The colluder that makes the block also floods two of the members whose tokens it needs. In a trace it never got a quorum of them, so it had no voucher to hide.
Without its flood it had one in 3 runs of 3. On `cf67b38` it had one in spite of the flood, at three heights of five. We did not trace what has changed. Its questions probably cost its account more, now that reads are checked against headers ([K8](K8-leftover-shares.md)).

**The fix.** `worst-order` keeps its attacker, flood, length and limits. It demands that the colluders sent a block, and no longer that they hid a voucher.
The new `patient-maker` makes that demand, with the same limits. Its attacker is the same, except that the maker does not flood.

**The cost.** One more scenario, of two minutes. No scenario is now sure to have a hidden voucher and the flood of all f at once,
and in the runs that a reviewer read, nobody had to fetch a block from the colluders. That reviewer accepted the change, and suggests a maker that floods with all but `WantHistory`.
