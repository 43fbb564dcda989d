# T2: An organiser who chose Private was handed a link with every name

**State:** fixed. **Found by:** a tester. **Test:** `Private gives a link with no names, after Public or a look at a bracket`

**How it showed.** Registering as Public and then as Private showed the first link again. And a look at the method Bracket set the menu back to Public.

**The cause.** The two draws had one plan, so the page kept the first record. And the form changed a choice that was the organiser's.

**The fix.** The newer link replaces the kept one, and each card says whether its list is public or private. The page never changes or overrides the choice: a private bracket is refused.

**The cost.** One more click for an organiser who turns from a private raffle to a bracket.

**What was run.** The test fails on 023d439. The tester's script passes, with its controls.

A second tester read the change and reran its test, and found no link with names for a private list.
