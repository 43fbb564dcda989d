# KB14: After a resume, colluders can split the members between two tips

**State:** open. **Found by:** a review. **Test:** `TestMembersNeedNoOperatorToChooseBetweenTwoTips`, in `lab/sim`

**How it shows.** Colluders keep a block that a resume has replaced, and show it late. The members then hold two tips, and the chain halts until the operators choose one (P24). No value is at risk.

**The test** plays four whole members on a fake clock, in about 3 s. A colluder helps two of them to replace a block, shows the old one to the third, and leaves. No block follows in two minutes.
It turns red if the colluder shows nothing. It also does with a throwaway change to hearings, which is not safe: a block needs holders, and the side with more of them wins.
While the third member reached only the colluder it took nothing, since its blocks had run out. It took the old block once honest peers confirmed the committee, though they held the new one.

**Why it stays.** An automatic choice could displace a tip that was sealed in secret, and so give a round two values. [The page on final handovers](../final-handovers.md) has the options.
