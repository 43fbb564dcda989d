# L4: Nine silent mirrors cost a TypeScript wait 10.5 s, and its test had been eased

**State:** fixed. **Found by:** a review. **Test:** `nine silent servers cost less than a second, once`, `nine silent servers cost connect less than two seconds`

**How it showed.** The test's limit for `wait` had gone from 1 s to 12.5 s. In its old form it failed.

**The cause.** A client that waited gave silent servers 3 s before it asked three more, to keep its handshakes to four.

**The fix.** Since [T10](T10-lineages-compared-too-seldom.md), a new client dials every mirror anyway. So until it has its first round, it asks them all within a second, as a client that only reads does. The test has its old limit again.

**The cost.** If all mirrors take over 750 ms, a new client asks each of them for the genesis. A large crowd of TypeScript clients was not measured.

Both tests fail on 023d439.

A second tester found the old limit restored, tried a silent mirror during a halt, and found [AT3](AT3-wait-sits-out-a-silent-mirror.md).
