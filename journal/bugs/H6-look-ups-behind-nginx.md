# H6: One address behind nginx hid old draws

**State:** fixed in part. **Found by:** a tester. **Test:** `TestNginxLetsNoNetworkTakeEveryPlaceForSearches`, `TestNginxLetsNoNineNetworksTakeEveryPlaceForSearches`

**How it showed.** One address kept 64 look-ups of old IDs under way through the shipped nginx. `draw find` then succeeded at most 2 times of 20.

**Cause.** A mirror shares its 16 places for searches among networks, and behind nginx all readers are one network.

**Fix.** nginx allows each network 2 look-ups at once. Eight networks can still take every place, and the second test, which is expected to fail, shows that nginx lets as many through.
By reading, the pool of claims has one line for all unlisted organisers behind nginx too, and that has no limit yet. The cure for both is for a mirror to take the reader's address from a proxy that it is told to trust. That was not tried.

**Cost.** A network's third look-up at once gets 429, even for a recent draw.

**Runs.** The first test fails without the fix. In the tester's script the draw is now found 20 times of 20 under the flood through nginx, twice, as in its controls.
