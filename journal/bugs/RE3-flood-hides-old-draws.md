# RE3: A flood of look-ups can keep a reader from an old draw

**State:** open. **Found by:** a tester. **Test:** `TestAnOldDrawIsFoundThoughTheReadersOwnNetworkFloods`

**How it showed.** Strangers kept 1,500 look-ups of unused old IDs under way at the only listed mirror, which stayed up to date. From the reader's own address, they made `draw find` fail 3 times of 5.
From a new network for each request, about 6,000 in all, they made it fail 5 times of 5 (P55). From 200 other networks, they did not make it fail. The second flood followed the first, whose requests still counted against the reader's network.

**Cause.** This is what [W7](W7-old-look-ups.md) and [RD1](RD1-look-ups-crowd-themselves-out.md) left. One worker searches for the network that has asked least, and a search that has waited 2 s is refused. A reader cannot be told from a stranger in its own network.

**What is left to try.** No fix has been tried. A client could ask a busy mirror again, which would make failure rarer.
