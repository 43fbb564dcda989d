# Q5: A pause of the Go client in a handshake counted as the mirror's silence

**State:** fixed. **Found by:** a review. **Test:** `TestAPauseInAHandshakeIsNoSilenceOfAServer`, `TestAHandshakeThatAServerGaveUpDuringAPauseIsMadeAgain`

**How it showed.** One mirror denied a public round, and the process was stopped for 6 s during its handshake with the other. `Get` gave `ErrNotYet`.

**Cause.** Since [B1](B1-pause-spends-the-wait.md), requests count only the time for which the process could listen. But the dial and the handshake still had the transport's own limits, which count all time.

**Fix.** `pool.open` makes every connection, under a limit of the same kind. A server may also close a connection during the pause, so any request that fails after a pause of over a second is made again. Only the comparison had such a second try before.

**Cost.** The dial and the handshake have 5 s together, where each had 5 s.

**Run.** Both tests stop a real process. The first fails on cf67b38, and the second without the second try.
