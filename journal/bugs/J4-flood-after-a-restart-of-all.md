# J4: After a restart of all, a flood kept members from their links for minutes

**State:** fixed. **Found by:** a review. **Test:** `TestMembersThatRestartTogetherLinkThroughAnyFlood`

**How it showed.** [A simulation](../attacking-the-accounts.md#keeping-a-restarted-member-from-its-links) had delays of 13 to 408 s. In the test, whose flood takes every handshake that strangers have, two members never linked.

**Cause.** A seat has handshakes of its own at the address where it last proved its key. After a restart of all, nobody has proved anything, so all are strangers.

**Fix.** Until a seat has proved its key, the address at which it was dialled counts as its own. Both ends dial, so the first dial tells one end whom to expect, even if it is refused, and the other end's dial then gets in.

**Cost.** None. It does not help two members that both dial from other addresses than they listen on, nor against a flood that fills the kernel's queue. The guide's firewall is for those.

**What was run.** The test failed 5 times of 5 on the old code, and passed 30 of 30 with the fix. The case was not played on real processes.

A second tester checked by reading that a colluder who gives an honest member's address takes none of that member's handshakes.
