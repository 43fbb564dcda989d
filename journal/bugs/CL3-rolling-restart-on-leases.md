# CL3: On leases, restarting all mirrors between two rounds delays one by 750 ms

**State:** fixed in part. **Found by:** a tester. **Test:** `TestMirrorsThatStopAndStartBetweenTwoRoundsDelayNoLease`; `TestMirrorsThatRestartBetweenTwoRoundsDelayNoLease` is expected to fail

**How it shows.** In 14 of 24 rolling restarts, a round was 744 to 776 ms late (P31).

**Cause.** A mirror forgets its leases and tells no holder. A client notices only after 2.75 s of silence.

**Fix.** A mirror that stops tells each holder. If the next round is then 100 to 150 ms late, the client asks two such mirrors for a lease, whose answer has the round. Earlier clients ignore the notice.
In the tester's script, 7 of 12 delays were over 250 ms without the fix. With it none of 24 was, and the longest was 164 ms.

**Cost.** A stop takes up to a second longer.

**What is left.** A mirror that is killed tells nobody. And a new lease takes two round trips, so a client that is over 50 ms away can still pass 250 ms.

**Failed attempt.** With no notice, every client asked its first two mirrors whenever a round was 125 to 175 ms late. That passed the test of killed mirrors.
But in `lab/storm`, with a million clients and seven of eight mirrors withholding, the asks overloaded the mirrors: clients waited up to 39 s, against a limit of 5 s.
