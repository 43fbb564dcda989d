# AP4: A conflict that one tab had found did not stop the others

**State:** fixed. **Found by:** a tester. **Test:** `stops if the members' keys have signed two lineages`

**How it showed.** One tab said that the beacon has two histories. Another, which was open already and had not been shown the second lineage, went on with no warning.

**The cause.** A tab read the remembered conflict only when it connected.

**The fix.** Each tab also looks whenever another changes the storage, and stops in the same way.

**The cost.** None.

**What was run.** The test's second tab fails without the fix, and passes with it.
