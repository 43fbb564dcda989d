# SV2: `/next` named a round that was no longer secret

**State:** fixed. **Found by:** two testers, one of whom called it DT19. **Test:** `TestTheNoticeCountsFromTheMirrorsAnswer`

**How it showed.** With the relay's mirrors paused for 4 s, the answer came 2.3 s after its own deadline.

**Cause.** The round was chosen before the clock was checked against the mirrors.

**Fix.** It is chosen afterwards. We then read every other deadline:

- `lock --in` chose its round before its waits, and a lock did not look at the clock again after encrypting. Both now do.
- An office could give out a ticket that had closed while it was being saved. It now refuses.
- `/match/accept` rightly judges the moment of the call, when the player had the commitment. `ticket accept` reads the clock again after its look-up.
- `/match/commit` and `/ticket/next` wait for nothing after they read the clock.

It costs nothing.
