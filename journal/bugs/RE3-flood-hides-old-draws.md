# RE3: A flood of look-ups can keep a reader from an old draw

**State:** open. **Found by:** a tester. **Test:** `TestAnOldDrawIsFoundThoughTheReadersOwnNetworkFloods`

**How it showed.** Strangers kept 1,500 look-ups of unused old IDs under way at the only listed mirror, which stayed up to date. From the reader's own address, they made `draw find` fail 3 times of 5.
From a new network for each request, about 6,000 in all, they made it fail 5 times of 5 (P55). From 200 other networks, they did not make it fail. The second flood followed the first, whose requests still counted against the reader's network.

**Cause.** This is what [W7](W7-old-look-ups.md) and [RD1](RD1-look-ups-crowd-themselves-out.md) left. One worker searches for the network that has asked least, and a search that has waited 2 s is refused. A reader cannot be told from a stranger in its own network.

**What was tried.** A reader that asks a busy mirror again was played against the real queue, on a fake clock, with 1,024 places and an assumed 5 ms for a search. It was not built into a client.
With 1,500 look-ups under way from the reader's network, 93 of 100 readers failed with one try, and 74 with three. With 6,000, it was 100 and 99.
Each new try is only one more request among the strangers', so the cause stays. It would also cost a Go client more handshakes, so it was dropped.

A full queue was also made to refuse the newest request of a network, and not its oldest, so that a reader keeps the place that it has. The test's reader still got 503.
No order can favour a request that looks like all the others.

**What is left to try.** An index of IDs would stop a flood of unused IDs, but not one of IDs that the strangers have registered. Only a change of the headers would end the search (W7). A mirror that is not flooded still gives the draw.
