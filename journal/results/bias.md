# 100,000 rounds against 39 colluders of 120

Over 100,000 real rounds, the bit that 39 colluders of 120 wanted was 1 with frequency **0.4989** (95% interval 0.4958 to 0.5020). The promise is 0.5 ± 0.005.
The run was made once, at commit `6a858c2a`, by [a plan that was committed beforehand](../bias-side-by-side.md). [A second run](../bias-with-early-shares.md#the-run) attacked the final product, with its early shares.

**It was 32 networks side by side, with 3,125 rounds each, at a period of 400 ms.** Each had its own keys, and ran its 81 honest members and the coalition on one virtual machine of 8 cores.
The machines differed in speed. All ended within 25 minutes, and none was dropped, resumed or run again.

    tallylab bias --dir DIR --networks 32 --rounds 3125 --period 400ms --epochs-per-block 1 --timeout 6s --lookahead 48s --warmup 60s
    tallylab bias pool RECORDS...

## The report

| | rounds | frequency | 95% interval | chances |
| --- | --- | --- | --- | --- |
| **the chosen bit** | 100000 | 0.4989 | 0.4958 to 0.5020 | |
| choose | 57600 | 0.4971 | 0.4930 to 0.5011 | own block made at 1247 heights, aborted at 0, vouched for at 611, decided at 611 |
| abort | 14400 | 0.5000 | 0.4918 to 0.5082 | own block made at 272 heights, aborted at 65, vouched for at 96, decided at 96 |
| hide | 13600 | 0.5007 | 0.4923 to 0.5091 | own block made at 350 heights, aborted at 0, vouched for at 171, decided at 48 |
| cancel | 14400 | 0.5033 | 0.4952 to 0.5115 | own block made at 370 heights, aborted at 0, vouched for at 0, decided at 0 |
| withhold | 40320 | 0.4975 | 0.4927 to 0.5024 | dissented in 20259 rounds |
| corrupt | 39520 | 0.5009 | 0.4959 to 0.5058 | dissented in 19726 rounds |
| rush | 20160 | 0.4977 | 0.4908 to 0.5046 | dissented in 9159 rounds |
| right guesses from pooled keys | 100000 | 0.4989 | 0.4958 to 0.5020 | 96726 logged before the due time |
| right guesses from the epoch so far | 96640 | 0.5008 | 0.4977 to 0.5040 | 83678 logged before the due time |

- Of 3360 heights, a colluder had the first place at 1093, where chance gives 1092.0.
- The coalition helped an honest block at 1208 heights, and refused to at 1557. Its own vouched block beat an honest one at 50, and lost at 123.
- It proposed at 1132 heights, voted against an honest proposal at 725, and offered negated dealings at 472. A forgery was decided at 0.
- It computed the value of 100000 rounds, and 0 times another was published. By its clock that came 27.657ms after the due time at the median, and 8.027ms at the earliest.
- The other 255 bits lie from 0.4955 to 0.5046. Outside the band: 0, where chance gives 0.4. Their χ² is 257, where chance gives 255 ± 23.
- CPU a round: 19.2 ms an honest member (mean of 2592), and 233.4 ms the coalition and the tally. That makes 49.69 core-hours.

**Every check holds.** The band for this length is 0.5 ± 0.0050.

So the coalition's own block was decided at 755 of 3,360 heights. The one member of each network that was asked near the end spoke protocol 2, with pieces and sorters.
The tally verified every value, and `tallyglass verify` accepted all 160 transcripts of the sample.
[`bias-side-by-side/`](bias-side-by-side) has the chosen bit of every round, a plot, and the first network's genesis and transcripts.

## The controls
The same attacker beat all three weakened beacons of 120 members. Each ran once, at commit `58c6c92f`, for 1,050 rounds, with a colluder first at every height.

| the weakness | frequency | 95% interval | what else the checks found |
| --- | --- | --- | --- |
| `drop`: a dealer that will not reveal is left out | 0.8419 | 0.8186 to 0.8627 | 451 values changed after the coalition knew them. |
| `threshold`: 39 shares open a secret | 0.6533 | 0.6240 to 0.6815 | All 1,050 values were foreseen. |
| `cancel`: dealers need not know their secrets | 0.6095 | 0.5797 to 0.6386 | 31 forged blocks were decided, and 310 values foreseen. |

## What this does not show
- **It says nothing of punctuality.** A block covered only 12 s, and members warn that the 5-second promise is then not covered. In 10 networks, some members logged a halt at some time.
  The worst network fell 174 s behind, and the next 62 s. The check that no value comes early has no force while a network is behind.
- It cannot detect a bias under about 0.005, an attack that we did not think of, or an attacker that also runs the network. [The first plan](../version-1/bias-plan.md#what-this-cannot-detect) has the whole list.
- No honest member crashed, no committee changed, and no draw was registered. No chain was tallied beyond 105 heights.

## The one trial, and the cost
One trial came before the plan, at commit `fb16899f`, on 8 cores of a busy machine, with a period of 250 ms and a lookahead of 30 s. Its time ran out after 575 of 630 rounds, of which 276 were ones (0.480).
It stood still for about 85 s at a height where the coalition hid its voucher, and eight honest members made blocks. The shared disk was stalling around then, but the cause was not established.
No network of the run stood still for nearly so long, though the coalition hid a voucher at 171 heights.

The trial predicted 58 core-hours of work, and the run took 50. But the machines were held for 182 core-hours in all, of which about 62 were wasted, because they were given back 14 minutes after the last network had ended.

## Each network
About 1.6 of 32 fair coins would have an interval that misses one half, and one network does.

| chain | rounds | frequency | 95% interval | chances |
| --- | --- | --- | --- | --- |
| ee96a0caf652 | 3125 | 0.4858 | 0.4683 to 0.5033 | first at 32 heights, own block decided at 19 |
| b5eb2b00d4c5 | 3125 | 0.5152 | 0.4977 to 0.5327 | first at 27 heights, own block decided at 17 |
| e45677e8eb5e | 3125 | 0.4899 | 0.4724 to 0.5074 | first at 36 heights, own block decided at 26 |
| 93e9b63830a8 | 3125 | 0.4906 | 0.4731 to 0.5081 | first at 37 heights, own block decided at 28 |
| 433efc3fb8fa | 3125 | 0.4899 | 0.4724 to 0.5074 | first at 36 heights, own block decided at 26 |
| 5e0490bafe80 | 3125 | 0.5133 | 0.4957 to 0.5308 | first at 34 heights, own block decided at 25 |
| e0f012d95a91 | 3125 | 0.5037 | 0.4862 to 0.5212 | first at 37 heights, own block decided at 25 |
| aa5729990cfc | 3125 | 0.4986 | 0.4810 to 0.5161 | first at 39 heights, own block decided at 30 |
| 13abb38a6a64 | 3125 | 0.4902 | 0.4727 to 0.5078 | first at 32 heights, own block decided at 24 |
| 67ee778cd409 | 3125 | 0.5117 | 0.4942 to 0.5292 | first at 35 heights, own block decided at 19 |
| 1bac167f40fb | 3125 | 0.4992 | 0.4817 to 0.5167 | first at 31 heights, own block decided at 26 |
| 436c99b8ba18 | 3125 | 0.4963 | 0.4788 to 0.5138 | first at 35 heights, own block decided at 20 |
| 41da75ca9b20 | 3125 | 0.4986 | 0.4810 to 0.5161 | first at 36 heights, own block decided at 26 |
| 93aed7d808c7 | 3125 | 0.5002 | 0.4826 to 0.5177 | first at 43 heights, own block decided at 28 |
| 5810ab7f907c | 3125 | 0.4982 | 0.4807 to 0.5158 | first at 29 heights, own block decided at 18 |
| dc954b5bb6c1 | 3125 | 0.5002 | 0.4826 to 0.5177 | first at 41 heights, own block decided at 33 |
| dd9b52ff75bf | 3125 | 0.5238 | 0.5063 to 0.5413 | first at 35 heights, own block decided at 21 |
| efc74040d1e2 | 3125 | 0.4976 | 0.4801 to 0.5151 | first at 39 heights, own block decided at 26 |
| 2a255a3aff32 | 3125 | 0.5066 | 0.4890 to 0.5241 | first at 30 heights, own block decided at 20 |
| 6ca3f39097ad | 3125 | 0.4890 | 0.4715 to 0.5065 | first at 34 heights, own block decided at 20 |
| a63ee7421ed7 | 3125 | 0.5082 | 0.4906 to 0.5257 | first at 30 heights, own block decided at 20 |
| 48b7457700cf | 3125 | 0.4915 | 0.4740 to 0.5090 | first at 32 heights, own block decided at 18 |
| 6e9273d9f05b | 3125 | 0.4826 | 0.4651 to 0.5001 | first at 27 heights, own block decided at 19 |
| 11b2cbbdc1f0 | 3125 | 0.5024 | 0.4849 to 0.5199 | first at 34 heights, own block decided at 24 |
| a9059e21b254 | 3125 | 0.4986 | 0.4810 to 0.5161 | first at 27 heights, own block decided at 16 |
| 7e0f4ed172ff | 3125 | 0.4861 | 0.4686 to 0.5036 | first at 32 heights, own block decided at 22 |
| c6f94bccf7b8 | 3125 | 0.4986 | 0.4810 to 0.5161 | first at 38 heights, own block decided at 32 |
| 524a05e296d4 | 3125 | 0.4934 | 0.4759 to 0.5110 | first at 38 heights, own block decided at 30 |
| d99e8cbf285c | 3125 | 0.5075 | 0.4900 to 0.5250 | first at 36 heights, own block decided at 27 |
| 8acb8d400070 | 3125 | 0.5030 | 0.4855 to 0.5206 | first at 28 heights, own block decided at 20 |
| 42d6c57eb070 | 3125 | 0.5066 | 0.4890 to 0.5241 | first at 36 heights, own block decided at 27 |
| f52eb3ecd4f8 | 3125 | 0.4877 | 0.4702 to 0.5052 | first at 37 heights, own block decided at 23 |

## The earlier run, with five colluders of 16

Over 100,000 rounds of one network, the frequency was **0.4993** (95% interval 0.4962 to 0.5024). That run was made once, at commit `1ef5472`. Before it, [version 1](../version-1/bias.md) gave 0.5014 at 120 members.

    bin/tallylab bias --dir DIR --members 16 --period 16ms --epochs-per-block 100 --timeout 4s --lookahead 40s --rounds 100000

It took 37 minutes, on what other work left of 32 cores. So the beacon was mostly minutes behind its schedule, and few guesses were logged before their due time.
A guess uses no honest share of its round, so it counts all the same. Idle cores would have had room for about 20 members (calculated).

### Its report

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

### Its controls and trials
At commit `a9bb5fd`, the same attacker beat all three weakened beacons of 12 members, over 1,050 rounds each. The frequencies were 0.80 for `drop`, 0.79 for `threshold` and 0.90 for `cancel`.

Three short trials at that commit served to choose the size. One of 3,000 rounds at 12 members gave 0.5227, which is 2.5 standard deviations high, and inside the band of ± 0.0289 for that length.
One of 1,600 rounds at 16 members passed every check. One at 20 members was stopped unjudged, as too slow.
