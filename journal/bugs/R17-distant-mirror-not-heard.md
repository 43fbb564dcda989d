# R17: A distant honest mirror was never heard on old blocks that were read seldom

**State:** fixed. **Found by:** a review. **Test:** `TestADistantMirrorIsHeardOnOldBlocksThatAreReadSeldom`

**How it showed.** The honest mirror was 0.3 s away over TLS, and a Go client read an old block every 10 s. A round that retired keys had forged left before that mirror's seal came.

**The cause.** The first fix of [R12](R12-crowd-collapses.md) closed the connections for comparing seals after 4 s. So each comparison paid a handshake, and took longer than the 0.75 s of [Q6](Q6-retired-keys-forge-their-past.md).

**The fix.** A mirror whose last seal took 125 ms or more keeps those connections for 30 s again. The first block, and one after 30 s of rest, are still within Q6's limit on slow mirrors.

**The cost.** A client that reads old blocks holds a place at each distant mirror for 26 s longer.

**Run.** The test fails without the fix, and passes with it.
