# LO1: A retired committee's links closed while its rounds were still lost

**State:** fixed. **Found by:** a tester. **Tests:** `TestARetiredCommitteeIsLinkedWhileItsRoundsCanBeOpenedAgain`, `TestALeaverStaysToHandOnARoundThatItHasOpenedAgain`, `TestAllLoseTheirDataAfterAHandoverAndOpenItsRoundsAgain`

**How it showed.** Four members renewed their keys, and their mirror was down for 110 rounds around those handovers. Then all lost their data folders, and were started again after a halt of 200 rounds.
The chain went on, but 50 rounds that had been served were lost for good, though every member still held their shares and the old keys (P17, P19, P4).

**Cause.** Only a quorum of a round's own committee can open it again, over that committee's links. Those closed 192 rounds after its last, whatever was missing, and the backlog passed that round within seconds.

The erasing of keys had a sibling of this. It did wait for the member's own holes, but its 128 rounds were long past by then. So a leaver erased its keys and stopped within a second of opening
the last such round. If the others had not yet fetched it, they had neither the opening nor a quorum of shares.

**Fix.** A member links in every committee in which it holds keys, and the shares of a published round whose opening it lacks (`member.Services.seatsToLink`). One that stays in the beacon closes
those links once it has the openings, and may erase the keys, since it can give the openings over its newer links. A leaver keeps links and keys for 64 rounds after the one that was due when it last lacked an opening.

Both rules go by the member's own store. A colluder cannot make a hole there, nor keep one open, since the honest members are a quorum, and any one of them can give an opening that it has.

**Cost.** A leaver that was away, or has lost its data, erases its keys up to 64 rounds later than before. A member that finds an old opening damaged takes links from that committee's keys until it has fetched the opening.
If a round is lost beyond repair, those links stay, as the keys already did. Meanwhile a thief of old keys is heard in that committee, and its link takes a part of the seat's account. No format changed.

A leaver that was restarted within those 64 rounds forgot them ([UK4](UK4-restarted-leaver-forgets.md)).

**What was run.** The tests fail without the fix, and pass with it. The tester's script was played again on real processes. Every round was back within 10 s, and the old keys were erased.
`TestHandovers` passed with seeds 1 to 50, and so did the scenario `renew-all` at 7 members.

**A halt that was suspected (LO2).** After a motion lengthens the lookahead, a cue can lie in a committee whose links have closed. If all data were lost then, agreement would wait for ever for that opening.
Such a cue is a lost round like any other, so this fix covers it. That is by reading alone: the case was played once on real processes before the fix and once after it, and neither run halted.

A second tester lost all data folders after a motion, with one member dead and the leaver started 30 s after the rest, and it held: every round came back within 10 s of that start, and the leaver then erased its keys and stopped.
