# A second verifier, from the specifications alone

**Problem.** A specification that only describes one program can hide that program's habits. So the TypeScript
verifier and draws were written from SPEC.md and DRAWS.md, without reading `beacon`, `draw` or the mathematics
below them. Only the network client (hedging, staleness) follows the Go one, on purpose.

**Result.** It passed every vector on its first run, and again when the mixed form was added. That shows that the
specifications were enough, and not that they were complete. So we looked harder, in two ways.

**Against the Go command, as a black box.** 1,332 receipts, each with one field replaced by an awkward value, and
1,500 lists of random awkward bytes. The two never disagreed on accepting, on a list's root, or on an error's line.
They disagreed on the class of refusal for huge and negative numbers, which the specification allows, and for
bytes that are not UTF-8, which it did not. This was a throwaway script.

**Removing each check in turn.** Of 76 checks, 12 could go with no test failing. One matters: nothing needed the
check that the commitments hash to the header's field (SPEC 6, step 2), since every vector that breaks it breaks
something else too. Also unneeded were a plan's count, weight and round number when all else is right, and the
bounds on a proof's name and weight. The TypeScript tests now cover these. The shared vectors should too.

**Where the documents fell short.** All are mended.

| where | what a reader had to guess |
| --- | --- |
| SPEC 1 | A sum of points may be the identity. Our library throws on pairing it. |
| SPEC 2 | The class of a string that is not UTF-8, or has half a surrogate pair. Go says invalid, and the text said malformed. Now either. |
| SPEC 2 | That a stock JSON parser cannot apply the rules. |
| SPEC 3 | Whether the members' keys may be checked in a batch, or skipped for a hash seen before. |
| SPEC 5 | What "recent" means for a latest round. |
| SPEC 7 | "The epoch's round j" was a position from 0, though rounds count from 1. |
| SPEC 11 | Which hash to trust in a genesis vector. |
| DRAWS 3 | Whether a line's CR and LF count toward its limit, and whether a blank line has one. |
| DRAWS 4 | Which times are "real": year 0, a leap second, hour 24. |
| DRAWS 8 | A proof of entry trusts no chain. A checker that hides the plan's chain would approve a place in a rigged draw. |

**The lineage** was added in the same way, from sections 11 and 12 alone. On its first run it gave Go's verdict on every vector but one, for
which the text allows either class of refusal. The checks that only members make are in `js/test/requests.js`, since no reader needs them. The text had one real
gap: a reader that asks for the handovers *after* its newest never sees a fork of the same length. It now asks for that one too.

**Speed.** These figures are from before the curve arithmetic [moved to WebAssembly](typescript-speed.md). A genesis of 120 would take about 7 s member by member
(calculated from the library's timed operations), and takes 3.6 to 4.2 s with its pairings in one batch. That is
still too slow for every visit to a page, hence `Chain.restore`, at 24 ms.

**A miss.** Ten million entrants take 51 s here, against a target of 10 s, though within 1 GB. Each entrant costs
three hashes, and SHA-256's compression alone is 39% of the profile, so no tuning around it can reach the target.
Node's native hash was no way out, at 2.7 µs a call against 3.6 µs for a whole entrant. WebAssembly on several
workers might do it, at the price of a second hash to audit. We left such lists to Go.

## The reasons for some checks

[The specification](../docs/SPEC.md) states these without their reasons.

- **Exact keys in JSON.** Otherwise a program could read a field that its verifier had not checked.
- **A dealing's anchor** ties it to one list of keys, so it cannot be made to look false by checking it against another.
- **A seal's epochs rise by one.** Otherwise a retired committee could seal any later block, with a `pin` that bears an epoch of its own time.
- **A tile's certificates are checked at a handover.** Otherwise one committee's keys could rewrite the rounds of another.
- **A server goes by its clock,** since the word of others cannot show that its folder is new, and a halt looks just like being cut off. Heartbeats make a late beacon look different from a dead server.
  Compact streams go on in a halt so that it costs no handshakes. A head confirms nothing, since the server may itself be learning the lineage.
- **An answer chosen by `Accept` is not cached,** since some caches would give it to readers of JSON.
- **A conflict stops a reader for good,** because no rule can say which side is the true one.
- **Every new seat's keys are checked,** since one rogue encryption key would read every secret. A quorum keeps its keys so that one bad batch cannot halt the chain.
- **A renewal's `follows`** makes a renewal after a theft end any that was planned for a later term. Its version prevents replays, and allows four changes a term.

## Shortcuts for a verifier

None of these changes a verdict of [the specification](../docs/SPEC.md).

- **A genesis (section 3).** Steps 5 and 7 to 9 are nearly all the cost, so check the hash first. The pairings of steps 7 and 9 may be summed into one equation, under secret random weights of 128 bits. The hash binds every byte, so a reader that has once accepted a genesis may skip those four steps when it meets the same hash again.
- **Certificates (section 4).** Every round of an epoch has the same header and certificate, so a verifier may remember that the pair passed step 4.
- **Mixing (section 6).** Mixing needs only additions. Copy the V_k to a list x. Then, once for each j in turn: for k from q − 2 down to 0 add x[k + 1] to x[k], and take x[0] as the V at position j.
- **Shares (section 7).** All rows may be tested in one equation, by summing their C_i, V_k and R_k with secret random weights. The weights are needed, since errors in two rows can cancel in a plain sum.
- **Tiles (section 8).** Step 4 costs only two pairings for any number of rounds: draw a secret random weight w of 128 bits for each, and check that Σ w·S opens Σ w·V. Every S and V must still be tested for its group. A long list of pairs (S, V) on the curves may first be replaced by the sums of at least 80 secret random subsets. If a batch fails, single checks find the forgery. Go takes 128 subsets, and TypeScript 80.
- **A lineage (section 11).** A reader that is fetching may pass over a handover whose next committee it knows already, unless it needs the changes. It must then keep nothing of that handover, whose certificate it has not checked.

A brief genesis leaves most steps to the members, as a brief handover does with its keys. That is safe because a hash that any honest founder gave has passed them all.
Whoever can plant another hash can as well make a sound genesis of keys that they hold.
