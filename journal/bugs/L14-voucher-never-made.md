# L14: The attacker of worst-order choked on its own flood, and hid no voucher

**State:** fixed. **Found by:** CI. **Test:** the scenarios `worst-order` and `patient-maker`

**How it showed.** `worst-order` failed twice in a row with "the attacker did not act", though every promise was kept. An earlier commit had failed so once, on overloaded cores.

**The cause** was in the test. The colluder that makes the block also floods two of the members whose tokens it needs. In a trace it never got a quorum of them, so it had no voucher to hide.
Its questions for history share a lane with its block, which waits behind them. Without those alone it has a voucher, and without any flood it had one in 3 runs of 3.
On `cf67b38` it had one in spite of the flood, at three heights of five. Its questions probably cost its account more, now that reads are checked against headers ([K8](K8-leftover-shares.md)).

**The fix.** `worst-order` keeps its attacker, flood, length and limits. It demands that the maker itself sent a block and flooded, and no longer that it hid a voucher.
The new `patient-maker` makes that demand, with the same limits, and CI plays it on small machines too. Its attacker is the same, except that the maker leaves `WantHistory` out of its six kinds of question.

**The cost.** One more scenario, of two minutes. Neither scenario demands that somebody had to fetch a block from the colluders, and the old one did not either.

**Runs.** A reviewer found a first version too weak, since its maker did not flood at all, and any colluder's block met the demand. Both scenarios pass at 7 members as they are now, `patient-maker` in 3 runs of 3.
Its slowest height took 11 s in two of them, and 22.5 s on overloaded cores, where the schedule allows 23.5.
A second tester read both scenarios, and found no limit, length or seed eased. A hidden voucher is no longer demanded together with the maker's own flood for history, but each is by one of them.
