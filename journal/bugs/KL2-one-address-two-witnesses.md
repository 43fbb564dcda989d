# KL2: One address under two names counts as two witnesses

**State:** open. **Found by:** a tester. **Test,** expected to fail: `TestAMemberThatIsListedTwiceIsNoWitnessForItself`

**How it showed.** On real processes, a member of seven started on an old folder while its honest peers were out of reach, and two thieves of a retired quorum's keys showed it a fork that replaced its keys.
Its list had an eighth name with the member's own address, as when it has taken over a leaver's server. It noted the handover as witnessed, erased the keys of its true seat, and ended (P19).
Without that name it kept them. With the eighth name at a thief's address, it also noted the handover as witnessed.

**Cause.** `member.Services.hearWitnesses` counts names, and the answer to a call does not say who gave it. The f + 2 witnesses of [KK1](KK1-stale-list-keeps-keys.md) allow for the member itself only once.

**What a fix needs.** None has been tried yet. The member could count each address once, or a peers file with a repeated address could be refused. Neither would notice two host names for one machine, or a leaver's address that a colluder has taken over.
That needs answers that are signed by keys which a forged lineage cannot choose.
