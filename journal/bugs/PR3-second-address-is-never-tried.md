# PR3: The Go client never tried a name's second address

**State:** fixed. **Found by:** a tester. **Test:** `TestASilentAddressIsRacedAndThenGoesLast`

**How it showed.** The first of a name's two machines went silent. `get` failed, and a running `watch` got no more rounds.

**Cause.** `net.Dialer` divides its time among addresses only if it has a deadline, and the client gave it none.

**Fix.** The next address is tried beside a silent one after 300 ms, and the loser goes last from then on. [Dialling](../dialling.md) has the options, the costs and the limits.
