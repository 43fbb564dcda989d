# CL3: On leases, restarting all mirrors between two rounds delays one by 750 ms

**State:** open. **Found by:** a tester. **Test:** `TestMirrorsThatRestartBetweenTwoRoundsDelayNoLease`, expected to fail

**How it shows.** In 14 of 24 rolling restarts, a round was 744 to 776 ms late (P31).

**Cause.** A mirror forgets its leases and tells no holder. A client notices only after 2.75 s of silence.

No fix has been tried. A mirror that stops could tell each holder.
