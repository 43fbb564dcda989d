# Attacking the registry

Somebody who wrote none of the registry read its code as a cheating organiser with 39 members and a lying mirror, and as a stranger with no key.
No attack gave an ID two results, an early value or a false void, but four worked on what surrounds the chain: the pool twice, look-ups, and proofs of entry.
The mends change no format, and cost about 50 lines.

## What worked

Each has a test that failed before its mend.

**A mirror that missed a block stopped handing on claims.** A mirror that was away gets the newest block first, and the earlier ones later. Its pool passed over
a block that the store lacked, and never looked again. The thought was that at worst a claim would be registered twice. That holds at a member, but a mirror's
claims go to members, who refuse those that are taken. So they stayed at the front of their lines for up to four hours, and 128 of them were all that the mirror handed on.
It needed no attacker, and an attacker could aim it at a listed organiser, by sending its registered claims again to a mirror that was catching up.
Each waiting claim now remembers the first block that it has not been compared with (`TestAClaimLeavesWhenItsBlockComesLate`).
The dearest case is a lasting hole, a full pool and a window of full blocks, which took 60 ms, once a block.

**One network could keep out an organiser that was not listed.** Lines take turns, so a flood from one network should delay only itself. But a claim stayed in
the line of whoever sent it first, and a lying mirror sees it first. It could put the claim at the end of its own flood at every server, push it out from a second network,
and put it back. The organiser's own requests were answered with 202 and changed nothing. A claim now moves to another line whenever that gives it an
earlier place (`TestNobodyCanParkAnothersClaimInALongLine`). It never moves to an equal place, or sending it again would take it to the back of the turns.

**Two addresses could deny everybody the look-up of one ID.** Readers who ask for one document share one rendering, which waits in the first reader's place in the queue.
If that reader lost its place, all were refused. So an organiser could fill the queue, always have its own ID waiting last, and take that place from a second address.
The same worked on transcripts. A reader whose shared rendering was refused now waits once in a place of its own (`TestAHogsRefusalIsNotPassedOnToOtherReaders`).
Simply trying again would let the hog be first again, and not sharing at all would make a crowd overflow the queue.

**An entrant could be shown five tickets, and have one.** A claim whose weight equals its count is drawn with equal chances, by a look-up that needs no list. The organiser
could put any weights under its root, and a proof's weight had only to be within the total. No receipt could be made for such a plan, but `draw check` and `draw find` both
succeeded. A proof must now leave one ticket for each other entrant (the vector "three tickets on a list with one each"). A list with weights has no result without the list, which shows the lie.

## What failed, and why

Only the first row was run as an attack. The others were followed through the code, and those on stamps have vectors in `docs/vectors/registry.json`.

| attack | why it fails |
| --- | --- |
| A claim that Go calls senseless and TypeScript draws, or that they draw differently | None among 300,000 claims made from the edges of every field, with padded numbers and changed bytes. 62,147 were sensible, and had the same outcomes. |
| A stamp that begins after the first claim, or leaves out a block | The ID fixes the number of steps, and their hashes must end at the header's field. |
| A node or the padding passed off as a leaf | Leaves and nodes have different tags, and nobody can hash to zero. |
| Sending a rival or a senseless claim once the value is known | Only the first claim counts, and its round is never before its own block. |
| Choosing among rivals as the maker, or during a backlog | The block's rounds stay locked until the next block is certified. |
| A bad signature with which to disown a result | Checkers never see signatures. |
| A second list, as a file of proofs, in a link or beside a proof | Every document is compared with the hash of the claim in the stamp, and the count fixes the tree's shape. |
| Moving everybody past a block, and keeping its claims | The next block needs 42 honest members who hold this one as their tip, and the store takes no tip without its record. |
| A false or empty record for a server that is restoring | Each is checked against its block's header, and a hole gives a refusal and not a stamp. |
| Making every block, or spoiling an honest maker's | Nobody checks a block before its wave, and the maker checks each claim that it takes. |
| Being the fastest upstreams, so as to get all of a mirror's claims | An upstream counts as live if it gives a round, first or not. |
| A shuffle of a hundred million, for servers or the page | A look-up stops at 1,000. |

## The attacks on version 2's stamps

| then | now |
| --- | --- |
| A lotto's organiser knew the numbers while tickets were on sale. | The ID shows the closing time, and fixes a round after it. |
| Notes filled the keys disk, a handover ended stamping, and colluders or retries spent the quota. | There are no notes and no quota. The second copy drops claims with their blocks, and the pool outlasts a handover. |
| A power cut lost confirmed stamps. | A stamp is made from sealed blocks, whose records were synced before they became the tip. |
| One link turned two draws green. | One function reads the ID from a link, and the rest of the link is only checked against it. |
| A collision of 64 bits hid a stamp. | Look-ups compare whole IDs. |

## What was left

- A lying mirror can say "not registered yet" for one lookahead after a claim is in a block. The Go client asks every server, but the TypeScript client stops at the first
  answer whose last round is still to come, and the page has only one mirror. The page said that the chain had no plan, and now says that the mirror shows none.
- Requests from 16 networks can fill the queue for old look-ups. [The security page](../docs/SECURITY.md) now says so.
- Each claim that a mirror accepts wakes one task for each upstream, at about 0.1 ms each. That matters only with dozens of upstreams.
