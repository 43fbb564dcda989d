# What a draw binds, and how it chooses

**Problem.** Most ways to cheat a draw come after the beacon: modulo bias, choosing the round late, changing
the list. [DRAWS.md](../docs/DRAWS.md) has the rules. These are the reasons.

**Choosing.** Rivest's sampler gives every entrant a hashed ticket, and takes the smallest. Samples extend,
but ties make it very nearly uniform and not exactly so, and weights need logarithms, which languages round
differently. We use one stream of 64-bit words, with rejection, and integers only. Fisher-Yates from the
front also extends. Weights are tickets, drawn without replacement.

Every method sees the stream only as "a number below m". So the tests walk every sequence of choices, and
add up each result's chance as a fraction. They show equality, where a χ² test could show only closeness.

**Extending a sample.** The seed comes from the plan's hash, which covers the sample's size. A second plan
with a larger size would start differently. Leaving the size out of the hash would let an organiser change
it unseen. So the plan holds the first size, and the receipt says how far it was extended. At first
that could be any number. [Now the plan lists the numbers](rigged-draws.md).

**Proof of entry.** In a plain Merkle tree, a proof holds the hash of the next entrant's name, and names are
easy to guess. Random salts mend that, but are one more secret file to keep for years. We derive the salts
from a hash of the whole list. It costs one more pass, and one SHA-256 block an entrant. The limit: somebody
who can guess the whole list, in order, can confirm it.

**Checking a result without the list** was not built at first, and [now is](real-lists.md). Proofs for just the winners would do for equal chances.
With weights they need a tree of sums, and either way they hide repeats and false entrants.

**Our own CSV rule.** Libraries disagree on stray quotes and spaces, and here that would change who wins. The
rule is a few lines long, with vectors. A header is required: without one, a column title would enter the draw.

**How near is too near.** Two periods and 5 s. Members may open a period early, and clocks err. A floor of
minutes would not make anybody publish the hash, and would make trying it out slow. The round is chosen by
the clock after the list has been read, which can take seconds. The newest round can only push it later.

**No nonce in a plan.** Running `commit` twice for one round gives the same hash and the same result. Draws
that are otherwise alike are told apart by their titles.

## The reasons for the small rules

[The rules of a draw](../docs/DRAWS.md) state these without their reasons.

- **An announced ID or hash.** An organiser can register ten IDs and show the best, or try titles for an unregistered plan until one gives the winner that it wants. Plans that differ in anything have independent streams.
- **Printable text.** A reader must be able to see all of a name. The version of Unicode is fixed so that every checker accepts the same lists in ten years. Case counts, since anybody can see it, and some identifiers differ only in that.
- **Headers.** A text list that began with one would show weights that the draw ignores. A header further down is what joining two files leaves behind. Records of empty fields are how spreadsheets write empty rows.
- **Other columns** are bound because one may say who owns a ticket.
- **Two periods plus 5 s.** Members may open a round one period early, and the organiser's clock may be slow. "Now" is never the newest round alone, because members may know an overdue round before the public.
- **Fixed extensions.** An organiser who knows the value could otherwise stop a sample just after a friend, or just before a bad invoice.
- **A bracket's slots** give the best ranks the byes, never let a bye meet a bye, and make seeds meet as late as they can.
- **A proof of entry** needs the plan's hash, or each entrant could get a proof from a different plan with the same ID. It needs the trusted chain, or the organiser could run the beacon. Its bound on the weight leaves a ticket for each other entrant.
- **The label's salt** keeps the name and title from being guessed from the chain.
- **Only the claim makes a draw void.** If a faulty or missing list did, the organiser could produce or withhold one after it had seen the value.
- **Bets are text,** because in a table the numbers could stand in a column that no proof shows. The count is checked because a tree with every combination in it has a root of the same size.
- **A look-up** gives no positions for a list with weights, since the chain does not say who holds which tickets. Every method gives its first results first, so stopping at 1,000 bounds the work.
