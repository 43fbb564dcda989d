# DT16: `unlock --chains` always failed

**State:** fixed. **Found by:** a tester. **Test:** `cmd/tallyglass/testdata/games/lock.txt`

**How it showed.** It said "give the chain's hash with --chain". With two chains, `game` also asked the beacon for the round of a match on the chain for draws.

**Cause.** `unlock` read `--chain` before the file of chains had filled it in, and `game` never looked at the commitment's chain.

**Fix.** `unlock` chooses as `lock` does. It does not go by the locked file, as was suggested, since a bidder could then pick the chain whose round of that number comes later. `game` goes by the commitment, whose chain its player has accepted. It costs nothing.
