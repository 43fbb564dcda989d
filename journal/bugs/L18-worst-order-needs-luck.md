# L18: The scenario worst-order failed when its attacker was unlucky

**State:** fixed. **Found by:** CI. **Test:** the scenario `worst-order`

**How it showed.** `worst-order` failed once with "the attack was too weak to show anything", though every promise was kept. All five heights had been decided in turn 0.

**The cause** was in the test. It demands that the colluders waste their turn at some height, and gave them five. In seven further runs they did so at 17 heights of 35, so about one run in 28 must fail (calculated).
By reading, their proposer has mostly had only one value since [L14](L14-voucher-never-made.md), and must then hurry the members on before its proposal spreads.

**The fix** (`firstHonestTurn`). If no turn has been wasted by the usual end, the scenario goes on for up to ten more blocks, as others do for a deed that needs luck. Those blocks are held to the same limits.
It still fails if no turn is ever wasted. The attacker, the seed and every limit on the product are unchanged.

**The cost.** Such a run takes a block or two longer.

An independent review found the new form as strict as the old.
