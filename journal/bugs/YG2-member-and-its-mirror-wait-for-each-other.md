# YG2: A member and a mirror that follows only it wait for each other

**State:** fixed. **Found by:** a tester. **Test:** `TestAMemberVotesBesideANewMirrorThatFollowsOnlyIt`

**How it shows** (one run of each case, with four members). A member listed only its own mirror, whose one upstream was that member. The mirror was emptied and both restarted, and the member never voted again.
The same at a second member halted the beacon (P15, P24). A member also stayed out if that mirror had kept its disk, and the other on its list was dead. Before [ZC1](ZC1-slow-mirror-lifts-the-guard.md)'s fix, both cases went on.
It showed in the guide's layout too, where the mirror also followed three others, of which one was dead. It does not show while over half of the upstreams give their word.

**Cause.** A member says what it has seen decided only while it can vote. The mirror waits for that word, and the member for the mirror's.

**What was tried.** Three fixes were built, and none was kept. The faults were played on four real members, all on snapshots, whose listed mirrors were emptied. Without these fixes, no member voted in either fault.

| attempt | what happened |
| --- | --- |
| A member that cannot vote gives its word for the decisions that it sees | The test still failed, so it does not end the wait. |
| It gives its word for every block that it has gained since its start | The test passed. But when one snapshot was 2 or 4 s older than the other three, that member gained their blocks, and its emptied mirror counted as having answered. 28 and 29 rounds got second values. |
| The pin is left out when the majority is counted | It cannot mend a mirror with one upstream. With two, the pin and a mirror that was restored too, that one's stale word counted alone. 22 rounds got second values in one run. |

A member that cannot vote gains blocks from younger snapshots just as it does from a live beacon. To tell them apart, its peers would have to say that they have voted since their own starts. That changes the wire, and was not built.
Undoing ZC1's fix would bring back its two values, which is worse than a halt.

**Fix.** [Its peers give the member leave](../leave-to-vote.md), so it votes, and its mirror then follows it. If 81 restart at once beside new mirrors, that is [WA1](WA1-restarted-relay-is-an-emptied-mirror.md).

The test keeps its limit of 25 s for the vote, and now also waits for the mirror to follow.
