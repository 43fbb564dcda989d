# CK2: A silent or dawdling mirror keeps its rank

**State:** fixed in part. **Found by:** a review. **Test,** expected to fail: `TestTheNextMirrorSoonTakesASilentOnesRank`. **Tests of the fix:** `TestAMirrorThatDawdlesLosesItsRank`, and in TypeScript `a first stream that dawdles more and more loses its rank`

**How it shows.** A client's mirror of rank 0 falls silent, or gives each round under a period late. The client then has its rounds from rank 1, which a mirror serves 55 ms later.
Before [feeds](../feeds.md), it was back at full speed within three rounds of a silence, and left a dawdler too. Three tests demanded that, and their limits were raised when the machine changed. These are their old forms.
The tests' mirrors keep the old delays of 200 and 150 ms. P31 and P43 allow 250 ms, and are kept.

**Cause.** A stream takes a better rank only with its next request, which can be 30 events away. A mirror that is under a period late counts as level, and so holds its rank.

**The fix for a dawdler.** A stream that brings three new rounds in a row takes the first place, after any pinned mirror.

**What is left.** The new rank still waits for the next request. To pass the test of silence, rank 1 would have to ask for two events at a time. For 40,000 clients that is 18,000 more requests a round, just at its peak (calculated),
to save an eighth of them 55 ms for half a minute after a failure. Ending a request early costs a handshake instead, which `lab/storm` forbids.

**Failed attempt.** Rank 1 was made to ask for two events at a time. The test of silence still failed, and so did `too-few-places` in `lab/storm`, where a client waited 5.5 s for a round.

Several silent mirrors cost 55 ms each. With seven of eight paused, real watchers lagged by up to 417 ms, though the Go client promises a quarter of a second, and TypeScript 150 ms.
