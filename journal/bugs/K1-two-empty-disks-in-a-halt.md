# K1: In a halt, two members with empty disks took rounds back

**State:** fixed. **Found by:** a tester. **Test:** `TestNoWordMakesAServerTakeBackARound`

**How it showed.** f members fell behind at round 8, and the others went on to round 28 and then stopped. Two of those came back with empty disks, beside the laggards.
Both called round 8 the latest, and gave 404 for round 28, which they had served. Nobody lied.

**Cause.** A member counted as caught up once f + 1 others knew of no newer round. An emptied member said so too, once it had copied the laggards' rounds, so each was the other's last witness.

**Fix.** It is that of [S14](S14-members-take-back.md). Whatever the others say, a member gives no `latest` until it holds the round that was due at its start, and no 404 for such a round.

**Cost.** A member that starts in a halt answers 503 for `latest` until the beacon has gone on and reached that round.

**Runs.** The test fails on the old code. The script is sound with kills and with a partition. A second tester ran it again with kills, and its control, and got only 503.
