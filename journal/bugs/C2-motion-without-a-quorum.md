# C2: One member could carry a motion that submit had refused, and end the chain

**State:** fixed. **Found by:** a tester. **Test:** `TestAMotionWaitsWhileItWouldLeaveNoQuorum`, `TestNoHonestMemberVouchesForAMotionThatWouldLeaveNoQuorum`, `TestThoseWhomAMotionRemovesCannotKeepItOutByPlayingDead`, `TestAMotionThatBecomesUnsafeDuringAHeightDoesNotStopIt`, `TestAMotionThatRemovesNobodyNeverWaits`, `TestAMotionWaitsForANewcomerThatItsQuorumNeeds`, `TestNoHonestMemberVouchesForANeededNewcomerThatItHasNotHeard`, `TestANewcomerThatStopsDuringAHeightDoesNotStopIt`, `TestANewcomerThatNoQuorumNeedsIsNotWaitedFor`, `TestANewcomerCountsOnlyWhileItAnswersCalls`, `TestANewcomerWithoutAnAddressDoesNotCountUnlessItRuns`, `TestAnAdditionWaitsForANewcomerThatNobodyCanCall`, `TestAStrangerCannotMakeANewcomerCount`, `TestOnlyANewcomerOfAWaitingMotionIsChallenged`, `TestANewcomerCallsEverybodyOnlyOnceAMotionWaitsForItAndThenNotOften`

**How it showed.** Five of seven operators signed a removal, and two machines were then lost with their keys. `submit` refused the motion. The member that
was to go forced it in, and the new committee never had a quorum, so not even a renewal could be agreed.

**Cause.** Only the command looked at who was up. Members checked signatures and rules.

**Fix.** A member neither puts a removal in its block nor vouches for a block that holds one, while the members in its reach that stay, and the newcomers, are fewer than a
quorum of the next committee (`agree.WouldHalt`). The block stays valid, and the question is asked anew at each roll, so no rule of safety has changed. The last f + 1 makers of a height propose no removal.
Otherwise one that became unsafe during a height could be in every honest block. A first form of the fix had that flaw, and also kept its refusal for the whole height ([K2](K2-refused-block-stops-height.md)), and it
let a waiting motion keep others out ([O2](O2-waiting-motion-blocks-all.md)).

**Newcomers.** The first fix took every newcomer to work, since one has no link before it has a seat. So an addition could be forced in while f were down and a newcomer that the new quorum needed was not running, and the beacon halted.
The second fix had each member call the newcomers of a waiting motion every few seconds, and count one only for 14 s after an answer. All that is said above of a removal now holds for an addition too.
A member that has seen the motion only in a maker's block has called nobody, and counts none. This too only keeps vouches back, so it cannot give two values.

**Newcomers without an address.** That second fix took a newcomer on trust if the member had no address for it, since the newcomer's own addresses are enough for its links. And it counted whatever answered at an address,
such as the old machine of a seat that is taken back. Now there is one rule: a member counts a newcomer for 14 s from a challenge of its own that the newcomer has signed, with the link key that the motion names.

- Either end may call. A member without a seat asks one member a second for a challenge. It gets one only if a motion waits for it, and then calls every member, at most once in 4 s.
- A challenge is a hash of the time and of a secret of the process. So a member keeps nothing for a caller until a signature is right, no clocks are compared, and an old signature gains nothing.
- The signature covers the name that the newcomer called. So a colluder cannot pass for a newcomer that only it can reach. For the same reason members do not pass such signatures on, though that would save calls.

Two other ways were weighed. Signatures by the next committee's node keys need a new form of block. Counting no newcomer at all would let f members veto any large addition.
Whoever holds the address that a member has for a newcomer can pass that member's calls on to the real one, which must still run. And no design helps against members that answer, and stop or are lost just after the block: the next committee then has more than its f faults.

**Cost.** A motion that changes the seats waits while too few of the next committee are up, even with `--force`. So colluders that stay can keep out one which needs them for its quorum.
A newcomer that the quorum needs must run with its keys, and reach or be reached by a quorum. Strangers that flood the members' ports can keep its calls out, and so put the motion off, unless the members have its address.
Wire version 13 has three more messages. A member without a seat makes one more call a second, and while its motion waits, two calls to each member every 4 s. With 39 newcomers that is 20 handshakes a second at a member (calculated).

**What was run.** The tests were seen to fail with the fix taken out. On real processes, the tester's story `refused-motion` passed once, as did the control. `TestHandovers` passed with seeds 1 to 200. It was not played at 120 members.
A second tester read it as colluders would, and found no fork, but a way to slow every height ([AO4](AO4-removal-puts-heights-off.md)).

For newcomers, three of the tests in `agree` were seen to fail without the fix. Seven real members, two of them down, had an addition forced in. Before the fix, agreement stood still for a minute, until the newcomer was started.
With it, six more blocks were agreed while the motion waited, and it was carried once the newcomer ran.
`TestHandovers` passed with seeds 1 to 180, and `replace-all` once.

Another tester read the calls to newcomers, and found no way to stop a height with them.

For the challenges, `TestAnAdditionWaitsForANewcomerThatNobodyCanCall` and three tests in `changes` were seen to fail with the old trust put back. Those in `changes` also failed without the name in the signature,
without the secret or the time in the nonce, and without the bounds on calls and on keys. `TestHandovers` passed with seeds 1 to 30. At 7 members, `replace-all`, `handover-power`, `handover-wipe` and `handover-amnesia` passed once each.

`handover-split` failed once, and then passed once on idle cores. In the first run a flood for [AE5](AE5-short-streams-slow-nginx.md) shared its two cores, heights came up to 17 s later than usual, five plans were late, and the third newcomer, which was later removed, did not erase its keys in time.
That run's disks were not kept. By reading, the newcomer got its seat only after two leavers had stopped. With the spare machines, over a third of its list of peers was then silent, so it could not confirm the handover, and kept its keys.

`TestAllLoseTheirDataBetweenAHandoverAndItsSeal` had relied on this bug, since it added a newcomer that did not run. Its newcomer now answers challenges but learns of no seat,
and the test checks that the handover's block is not sealed when the data is lost. No limit has changed.
A second tester found it as strict as before, and it still passed with a wait of 8 s before that check, so the newcomer does not seal the block early.

A tester read the challenges, and found no replay. The link key signs a hash with a tag of its own, which can be neither a proof of possession nor a message of TLS.

A second tester forced an addition in at four real members, one of them down, while a process with the newcomer's name and other keys held its address. Five more blocks were agreed while the motion waited, and it was carried once the real newcomer ran at an address that no member had.
