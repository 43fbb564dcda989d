# H6: One address behind nginx hid old draws

**State:** open. **Found by:** a tester. **Test:** `TestNginxLetsNoNetworkTakeEveryPlaceForSearches`

**How it showed.** One address kept 64 look-ups of old IDs under way through the shipped nginx. `draw find` then succeeded at most 2 times of 20.

**Cause.** A mirror shares its 16 places for searches among networks, and behind nginx all readers are one network.

**What was tried.** nginx allowed each network 2 look-ups at once. In the tester's script the draw was then found 20 times of 20, though eight networks could still take every place.
But nginx cannot tell an old draw from a recent one, and a second tester showed that the limit failed ordinary readers: see [FA2](FA2-look-ups-refused.md). That was the worse bug, so the limit was taken out.

**What is left.** The test is expected to fail. By reading, the pool of claims has one line for all unlisted organisers behind nginx too.
The cure for both is for a mirror to take the reader's address from a proxy that it is told to trust. That was not tried.
