# WD1: `draws-crashes` failed now and then

**State:** fixed in part. **Found by:** CI. **Test:** `tallylab chaos draws-crashes`

**How it showed.** The scenario failed once in CI, after 299 s, which is the length of a whole run. Only that line of its log was kept. **We did not find which check failed there.**

| runs on 8 cores | result |
| --- | --- |
| 10 at once | 8 passed, and 2 failed after 165 s |
| 20 at once, and for a while a compiler | 15 passed, 2 failed after 185 s, and 3 at their ends |
| 20 more, beside 6 others, a compiler and a test | all 20 failed by being late, which shows only that the cores were too few |
| 12 at once, with the disk dead for up to 5 s before the mirrors were killed | all passed |
| 12 at once, after the fix below, while the host took up to half of the cores' time | the first 6 passed, and the 6 that began later had no round in time |

**The early failures were the scenario's fault.** After the power cut, one mirror and one member must each show every plan alone. If that took over 3 s, a plan's round fell due meanwhile.
A lone server cannot know whether that round is out, so it sends the stamp in a 503 ([E3](E3-draw-hidden-in-a-halt.md)). Both clients take that, but the scenario waited a minute for a 200.

**Fix.** Those two look-ups take a stamp in a refusal, and the checker verifies that it holds the plan. A review found that looser than before, so the round must now also be due, and one that the server had not served.
Every other look-up still needs a 200, and so do these plans at every server in the end.
With a pause of 5 s put in before the restart, the old scenario failed in three runs of three, and the new one passed in three of three.

**The failures at the end** had round 1 up to 6 s late, since the compiler ran while those chains began. That is [KB10](KB10-crowded-cores-at-120.md), and it fits CI's line.
There, this scenario began in the same second as the simulation, the model and two builds from nothing. Those had idle priority, which covers neither the disk nor a core's other thread.
They now run after the scenarios. No limit, load or seed has changed. CI's last lines now also say which promise a scenario broke.

**With that change,** all 122 scenarios passed in one run of CI, and two failed in the next. `draws` had round 1 come 4.7 s late, and `handover-split` confirmed one plan of 39 after more than two blocks.
In that hour the host took nearly two fifths of the cores' busy time, and the scenarios that began first lagged by up to 2 s, where later ones lagged by 0.1 s. That the host caused both is inferred.
The plan was begun while the stage `js` ran, so that stage now runs before the scenarios. The late start is KB10, and stays: more time before round 1 would hide it, and not mend it.

**Cost.** CI takes about 10 minutes longer, by estimate.

**Seen again** when all scenarios ran on 28 cores, of which the host took 23%. Only `draws` failed: two plans of 38 were confirmed late, and a height took 16 s. No value was wrong.
That was the first such run with the guest lists, the head start and the rules for slow disks. The scenario had passed with them on a quiet machine. That the host caused it is inferred.
