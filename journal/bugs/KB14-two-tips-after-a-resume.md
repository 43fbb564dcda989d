# KB14: After a resume, colluders can split the members between two tips

**State:** open. **Found by:** a review. **Test:** `TestMembersNeedNoOperatorToChooseBetweenTwoTips`, in the model

**How it shows.** Colluders keep a block that a resume has replaced, and show it late. The members then hold two tips, and the chain halts until the operators choose one (P24). No value is at risk.

**Why it stays.** An automatic choice could displace a tip that was sealed in secret, and so give a round two values. [The page on final handovers](../final-handovers.md) has the options.
