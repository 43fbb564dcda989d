# CK2: A silent or dawdling mirror keeps its rank

**State:** open. **Found by:** a review. **Tests,** expected to fail: `TestTheNextMirrorSoonTakesASilentOnesRank`, `TestAMirrorThatDawdlesLosesItsRank`, and in TypeScript `a first stream that dawdles more and more loses its rank`

**How it shows.** A client's mirror of rank 0 falls silent, or gives each round under a period late. The client then has its rounds from rank 1, which a mirror serves 55 ms later.
Before [feeds](../feeds.md), it was back at full speed within three rounds of a silence, and left a dawdler too. Three tests demanded that, and their limits were raised when the machine changed. These are their old forms.
The tests' mirrors keep the old delays of 200 and 150 ms. P31 and P43 allow 250 ms, and are kept.

**Cause.** A stream takes a better rank only with its next request, which can be 30 events away. A mirror that is under a period late counts as level, and so holds its rank.

**What is left to try.** Count how often each rank comes first, as the old machine did, and shorten requests. Ending a request early costs a handshake, and a whole crowd would pay it at once.
