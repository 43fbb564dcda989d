# Draw IDs on the page

The page called a draw fair or doubtful by whether this browser had seen its link in time, and one crafted link could turn two draws green.
Now the ID in the address alone decides the result, green says only what was proved, and an organiser's draws are kept until the chain has them.
The cost is that a late visitor must compare the closing time with their own memory, and that an organiser has one more time to choose.

## What was wrong

A trial with new users and an attack from outside found these faults in [the first design](draws-on-the-page.md).

- Amber was the usual result, since most visitors come after the draw. Pasting the address bar into the box turned it green, so the warning protected nobody.
- An opened link was read with `URLSearchParams`, and a pasted one with a regular expression. One link could name a different draw to each.
- An ID alone led nowhere, so an organiser could withhold a result.
- The browser kept only the last draw's link, and that link was the only copy of its plan.

## Decisions

The options in this section were reasoned about, and only the chosen ones were built.

**What green means.** We could remember every link that a browser saw in time. But another site can lead a window through a thousand links,
and its owner could then choose among their results. We could also ask everybody to type the ID again, but people would copy it from the page.
So green now says that this ID can have no other result, and the same sentence gives the closing time. Places on a list that the visitor has not seen are
amber, although they are proved, because a withheld list would otherwise look like a finished draw. A lotto is green without its bets, since the numbers do not depend on them.

**One place for the ID.** It is the last part of the path. A second place after the `#` would have let a saved copy of the page open links,
but then a link could name two draws again. A saved copy takes a pasted link instead, and one function reads both the address bar and the boxes.
The box does not vouch for the draw on the screen: it leaves it, and opens the one that was typed.

**A link no longer carries the stamp.** Any mirror has it, and a stamp can reach 79 KB.

**A link carries the organiser's signature.** A client should resend its claim through other mirrors, but a page may talk only to the mirror that served
it. Widening that policy would let a flaw in the page send the list anywhere. So the link does the travelling: whoever opens it, at any mirror, sends the
claim for as long as the ID has none. That adds about 110 characters, and it also gives a draw with a late closing time more chances to be registered.

**The organiser chooses a closing time, and a time for the draw.** With only the second, every draw would close within ten minutes, which is too soon for a
poster. With only the first, the page would have to be open on the evening of the draw. The default is the soonest closing time, since it alone needs no second visit.

**A draw is stored before it is sent.** It goes into IndexedDB, because a file of proofs for 200,000 entrants has 32 MB and `localStorage` holds about five.
The organiser's own spreadsheet is not stored, so a private list's names stay out of the browser's storage. The list of one's own draws is never green, since it is only a memory.

**A list is recognised without its plan.** A claim has only a hash of how the file was read. A visitor who has the ID and the list should not need a third
thing, so the checker tries the ways in which that file's columns can be chosen. A table of ten columns has 64,471 of them (calculated), and the search stops
at 100,000. It fails if the organiser wrote a column's title in other capitals than the header has, and the page then says that it needs the plan.

## What went wrong on the way

- The first version merged the documents that a visitor gave, and compared only the last one's plan with the stamp. A proof of entry to a rival plan
  would then have been shown beside the true file of proofs. All the documents must now have one plan.
- The TypeScript checker was written from the specification alone, and agreed with the Go one on all but two of the shared vectors. In both a step is left out of
  a stamp, so that all later bytes are out of place. One checker calls that malformed and the other invalid, and both refuse it.
- We expected the page to shrink, and its source grew by about 400 lines. The logic of who came in time was small. What came is larger: four answers where
  there were two, results with no plan or list, and an organiser's list of draws.

## Left as it was

A public list loses its unticked columns before it is hashed, so the organiser's own spreadsheet is not the list of the draw. The page now always saves the
list that is, and says so. To accept the spreadsheet too, the plan would have to say that other columns are not bound.
