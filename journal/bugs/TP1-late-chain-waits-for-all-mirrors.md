# TP1: A chain that starts late waits for every `restore-from` mirror

**State:** open. **Found by:** a tester. **Test:** none

**How it shows.** Four members started after round 1 was due, with one listed mirror down. No round came until that mirror started, and `status` only said that they were fetching blocks (P24).

**Cause.** Once round 1 is due, a mirror with no round looks just like the emptied one that gave [a fork](XK4-mirror-vouches-for-old-disks.md), so it does not count.

Counting it would bring that fork back, and no other fix has been tried. The status should at least name the mirror.
