# S2: Two mirrors that followed each other kept a false halt alive

**State:** fixed. **Found by:** a tester. **Test:** `TestNewsOfAHaltGrowsOldInARingOfMirrors`

**How it showed.** Two honest mirrors followed each other, and lost their members. A minute later one still called round 1 the latest, and gave 404 for round 30.

**Cause.** Each took the other's `latest` for fresh news that there was no newer round, though it rested on its own.

**Fix.** While the next round is late, a mirror sends the age of its news with `latest`, in the header `Tallyglass-News-Age`. The next mirror counts from there, so news that goes round a ring only gets older, and lapses after 5 s.

**Cost.** A proxy between two mirrors must pass that header on. Each mirror in a line adds up to half a second to the age, so one that is about ten mirrors from a member gives 503 for `latest` in a halt (calculated).

**Runs.** The test fails on the old code. The scene `echo` and its control are sound.

A second tester ran `echo` again, which was sound, and read how the age is passed on. It is not sent in the first 3 s of lateness, which delays the lapse and does not prevent it.
