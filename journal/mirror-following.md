# How a mirror follows

How it fetches the past, and its commitments and shares, has since changed: see [refilling](refilling-from-mirrors.md). It also now counts as a reader at [only three upstreams](many-upstreams.md).

**Problem.** Any upstream may be dead, slow or lying, and none of that may delay a round.

**Options.** Ask one upstream and fail over, which costs a timeout on the very round where it matters. Or keep a
long poll open to all, which costs an answer from each. With the seal already in hand an answer is 48 bytes, where a
whole round is 1,486. So rounds and seals are polled from all. Commitments and shares are large and not urgent, so
those are asked of one upstream, and of the next after 500 ms.

**Checks run outside any lock.** Otherwise a liar's batch of 16,384 bad openings would hold up the honest answer.
Honest upstreams send identical bytes, so checks of identical bytes are joined and run once. A liar is paused for up
to 30 s, and never banned.

**Sync.** One opening costs two pairings. 1,024 of them under random weights cost the same two, and what remains is
mostly decoding V. Measured, one core: 5,900 rounds a second (`BenchmarkCheckOpenings`). That is twice the target, so
we kept the subgroup check of V although a quorum has signed it. The openings need their own subgroup check: a
random sum hides a point of order 3 a third of the time. The test fails without it.

**Shares are checked by their hash.** The certified header holds it, and 42 honest signers checked the contents.
Repeating their check is what `tallyglass audit` is for. A new mirror starts at the present and works backwards,
so the transcripts that readers ask for come first.

**Halted, or behind?** In both cases the newest round is old. In a halt `latest` should give it; otherwise it must
be 503. An upstream's word is not enough, since a liar could freeze `latest` either way. So when a round is nearly
late the mirror asks every upstream for its `latest`, which carries a proof. It is caught up if one of them has
lately agreed with it, and none has proved a round well beyond it. A mirror that is cut off says 503 for `latest`,
and still serves numbered rounds. One whose only reachable upstreams lie can be held back, as any client can.

**The tick.** A client that reads round r at its due time would get a 404, because the round takes some tens of
milliseconds to exist. So such a request is held for up to 3 s even without `?wait=`. We did not hold `latest` in the
same way: it would put the whole delivery lag into one read in twenty.
