# YG2: A member and a mirror that follows only it wait for each other

**State:** open. **Found by:** a tester. **Test:** `TestAMemberVotesBesideANewMirrorThatFollowsOnlyIt`, expected to fail

**How it shows** (one run of each case, with four members). A member listed only its own mirror, whose one upstream was that member. The mirror was emptied and both restarted, and the member never voted again.
The same at a second member halted the beacon (P15, P24). A member also stayed out if that mirror had kept its disk, and the other on its list was dead. Before [ZC1](ZC1-slow-mirror-lifts-the-guard.md)'s fix, both cases went on.
It showed in the guide's layout too, where the mirror also followed three others, of which one was dead. It does not show while over half of the upstreams give their word.

**Cause.** A member says what it has seen decided only while it can vote. The mirror waits for that word, and the member for the mirror's.

| option, none of them built | what stands against it |
| --- | --- |
| Let a member that cannot vote give its word too | A restored member can see one old decision, from a peer whose snapshot is younger. An emptied mirror would then count as having answered, which is [WL1](WL1-every-listed-mirror-emptied.md). |
| Leave the pin out when counting the majority | It mends only the guide's layout, and with two upstreams it trusts one stranger. It is left to try. |
| Undo ZC1's fix | That bug and WL1 gave two values, which is worse than a halt. |

**The way out** is to give the mirror more upstreams, or the member another mirror.
