# 100,000 rounds against five colluders of 16

Over 100,000 real rounds of version 3, the bit that the colluders wanted was 1 with frequency **0.4993** (95% interval 0.4962 to 0.5024). The promise is 0.5 ± 0.005.
The run was made once, at commit `1ef5472`, with 16 members, of which five colluded. **The promise speaks of 39 of 120, and only [version 1](../version-1/bias.md) was run at that size.**

    bin/tallylab bias --dir DIR --members 16 --period 16ms --epochs-per-block 100 --timeout 4s --lookahead 40s --rounds 100000

It took 37 minutes, on what other work left of 32 cores. So the beacon was mostly minutes behind its schedule, and few guesses were logged before their due time.
A guess uses no honest share of its round, so it counts all the same. Idle cores would have had room for about 20 members (calculated).

## The report

| | rounds | frequency | 95% interval | chances |
| --- | --- | --- | --- | --- |
| **the chosen bit** | 100000 | 0.4993 | 0.4962 to 0.5024 | |
| choose | 57200 | 0.4990 | 0.4949 to 0.5031 | own block made at 125 heights, aborted at 0, vouched for at 47, decided at 47 |
| abort | 14400 | 0.4983 | 0.4901 to 0.5064 | own block made at 27 heights, aborted at 5, vouched for at 8, decided at 8 |
| hide | 14000 | 0.4981 | 0.4899 to 0.5064 | own block made at 32 heights, aborted at 0, vouched for at 10, decided at 5 |
| cancel | 14400 | 0.5027 | 0.4945 to 0.5109 | own block made at 30 heights, aborted at 0, vouched for at 6, decided at 6 |
| withhold | 40000 | 0.5001 | 0.4952 to 0.5050 | dissented in 19996 rounds |
| corrupt | 40000 | 0.4982 | 0.4933 to 0.5031 | dissented in 20073 rounds |
| rush | 20000 | 0.5000 | 0.4931 to 0.5069 | dissented in 8118 rounds |
| right guesses from pooled keys | 100000 | 0.5001 | 0.4970 to 0.5032 | 3600 logged before the due time |
| right guesses from the epoch so far | 75000 | 0.5009 | 0.4973 to 0.5044 | 11 logged before the due time |

- Of 250 heights, a colluder had the first place at 73, where chance gives 78.1.
- The coalition helped an honest block at 103 heights, and refused to at 104. Its own vouched block beat an honest one at 9, and lost at 5.
- It proposed at 69 heights, voted against an honest proposal at 62, and offered negated dealings at 15. A forgery was decided at 0.
- It computed the value of 100000 rounds, and 0 times another was published. By its clock that came 2m43.355494s after the due time at the median, and 1.288ms at the earliest.
- The other 255 bits lie from 0.4960 to 0.5047. Outside the band: 0, where chance gives 0.4. Their χ² is 229, where chance gives 255 ± 23.
- CPU a round: 13.9 ms an honest member (mean of 11), and 24.2 ms the coalition and the tally. That makes 4.91 core-hours.

**Every check holds.** The band for this length is 0.5 ± 0.0050.

## The controls and trials
At commit `a9bb5fd`, the same attacker beat all three weakened beacons of 12 members, over 1,050 rounds each. The frequencies were 0.80 for `drop`, 0.79 for `threshold` and 0.90 for `cancel`.

Three short trials at that commit served to choose the size. One of 3,000 rounds at 12 members gave 0.5227, which is 2.5 standard deviations high, and inside the band of ± 0.0289 for that length.
One of 1,600 rounds at 16 members passed every check. One at 20 members was stopped unjudged, as too slow.
