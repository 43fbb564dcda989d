# T1: A link made a plan that came after its round green

**State:** fixed. **Found by:** a tester. **Test:** `is not green for a hash that only the page's address gave`

**How it showed.** At `/d/HASH`, the receipt of a plan that was made after its round got "This draw checks out", though the reader had typed nothing.

**The cause.** The page copied a path that was no ID into the box for what was published, so that the reader could mend it. What that box holds counts as the reader's own knowledge.

**The fix.** Nothing from the address goes into the box.

**The cost.** A reader whose link has a mistyped ID must type the ID again.

**What was run.** The test fails on 023d439. The tester's script passes, with its controls.

A second tester read every way from the address to that box and to the trusted hash, and found no other.
