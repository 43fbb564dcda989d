# YL1: The lab's members learned no address, so an emptied one could be left with too few peers

**State:** fixed. **Found by:** CI. **Test:** the scenarios `handover-amnesia` and `handover-wipe`

**How it showed.** In one run of `handover-amnesia`, a first member was emptied after the fifth handover, and never served the newest round again. No value was wrong. The next full run passed.

**Cause.** The scenario picks its victims by chance. It fails if all four first members that may leave have gone, and one of the other three is then emptied. That one's list has two live peers, and it needs f + 1 = 3 to confirm the lineage.
A real member would also call the newcomers, whose addresses it has learned. But the lab built its members with no book of addresses, and made newcomers' cards without the chain that `keygen --join` puts on them. So nobody told or kept an address.

**Fix.** The lab's members have the book, and those two scenarios make cards as `keygen --join` does. No limit, fault or seed has changed, and a reviewer found both as strict as before. `motion --add` refuses a card without the chain. The other scenarios keep their silent newcomers, and so still play lists that only go stale.

| with that order of victims forced | result |
| --- | --- |
| before | The same failure at the same second, in the one run that had cores enough. |
| with the book alone | No address was learned in two minutes, so we stopped the runs. |
| with the book and the cards | The member was back in 6 to 7 s, in three runs of three. |

**Why the product is as it was.** Two machines that show a lineage are just what f colluders look like, so the member must not take it. It logs that too few confirm, and goes on once its list is brought up to date.

**Cost.** None in the product. [KK1](KK1-stale-list-keeps-keys.md)'s stale lists are no longer played by these two scenarios, but by its three tests, `handover-power` and `handover-split`.
