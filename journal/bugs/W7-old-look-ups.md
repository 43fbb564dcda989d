# W7: A flood hid draws that are over four hours old

**State:** fixed. **Found by:** a tester. **Test:** `TestAnOldDrawIsFoundThoughStrangersFillTheQueueForSearches`, `TestWhoeverHasAskedLittleIsServedInAFloodFromAThousandNetworks`

**How it showed.** Strangers in 32 networks looked up old IDs that nobody had used. `draw find` was then told that the server was busy in 37 of 40 tries. No answer was false.

**Cause.** A look-up may read 256 blocks, so all of them share one worker and 16 places. The places were shared by who held them just then, and not by who had had the work. One request from each of 16 networks shut out everybody else.

**Fix.** The next search is always that of the network which has lately asked for the fewest blocks, and the network that has asked for the most loses its place. A request that is refused counts as a whole window.
So a reader waits for one search, however late its draw was registered.

**Why the search stays.** A stamp has a step for each block from the ID's first to the claim's, so it cannot be made without those blocks. An index of IDs would not help: keys cost nothing, so a stranger can register
its own at the ends of their windows, and flood with those. Only a header that commits to a whole window would end the search, and members would then need a memory of claims in order to vote.

**Cost.** 256 KiB of memory for each listening address. No format has changed. As with every limit by network, a reader in a flooding network is refused with it, as are all readers behind one proxy that passes the flood on.
Networks share 65,536 counters by a secret hash. So a flood from 1,000 networks still shuts out one network in 66 at each mirror, and one from tens of thousands shuts out most (calculated).

**Runs.** The first test fails on the old code. It had replaced the queue by one that refuses everything, which no queue could pass, and now fills the real one from 32 networks.
With the tester's script, the draw was found 20 times of 20 under floods from 0, 4, 32 and 200 networks.

A second tester looked for a refund that is more than was charged, found none, and restored five tests that the change had overwritten ([X1](X1-five-tests-overwritten.md)).
