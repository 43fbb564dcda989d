# WR2: A test's devnet ended while its scripts waited for their turns

**State:** fixed. **Found by:** a developer. **Test:** `TestGamesOnADevnet`

**How it showed.** With `-race -parallel 3` on four cores, all four of the test's scripts found every server's port closed.

**Cause.** The devnet was killed three minutes after its start. The scripts are parallel subtests, so they queue behind every other parallel test of the package, and that wait counted.

**Fix.** The three minutes count only the devnet's start and a script's own run. It costs nothing.
