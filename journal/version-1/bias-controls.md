# The bias experiment: positive controls

*This page describes version 1, at commit `8a0460a`; [the results](../../docs/RESULTS.md) describe later versions.*

The output of `tallylab bias controls`: the attacker of the [plan](bias-plan.md) against three weakened beacons, on
real processes. Each must be pushed past 0.55, and each trips the sharper check that belongs to it. The machine
was heavily shared, so the times and CPU figures mean little.

## drop

12 members, 3 colluding, 3 rounds an epoch, raw form, period 50ms, cap 10. Commit 8a0460a170cc, chain 829029c03a4ad2335d1e58bb7424b2d21f228ff227514214be4d594f1468144b.

| | rounds | frequency | 95% interval | chances |
| --- | --- | --- | --- | --- |
| **the chosen bit** | 1050 | 0.8410 | 0.8176 to 0.8618 | |
| choose | 600 | 0.8900 | 0.8624 to 0.9126 | heights: proposed at 15, aborted at 0, own block decided at 15 |
| abort | 300 | 0.8867 | 0.8458 to 0.9178 | heights: proposed at 2, aborted at 6, own block decided at 2 |
| cancel | 150 | 0.5533 | 0.4734 to 0.6306 | heights: proposed at 4, aborted at 0, own block decided at 0 |
| withhold | 420 | 0.9429 | 0.9164 to 0.9613 | dissented in 198 rounds |
| corrupt | 420 | 0.9190 | 0.8890 to 0.9415 | dissented in 209 rounds |
| rush | 210 | 0.4810 | 0.4143 to 0.5483 | dissented in 63 rounds |
| right guesses from pooled keys | 1050 | 0.6676 | 0.6386 to 0.6955 | 380 logged before the due time |
| right guesses from the epoch so far | 700 | 0.4857 | 0.4489 to 0.5227 | 99 logged before the due time |

- Of 35 heights, the coalition voted against an honest proposal at 10, and offered negated dealings at 5. A forgery was decided at 0.
- It computed the value of 1050 rounds, and 403 times another was published. By its clock that came 6.483698s after the due time at the median, and 1.365ms at the earliest.
- The other 255 bits lie from 0.4667 to 0.5505. Outside the band: 1, where chance gives 0.4. Their χ² is 255, where chance gives 255 ± 23.
- CPU a round: 18.4 ms an honest node (mean of 8), and 38.7 ms the coalition and the tally. That makes 0.06 core-hours.

- **Broken:** the frequency is outside 0.5 ± 0.0488.
- **Broken:** 403 values that the coalition computed were not the ones published.
- **Broken:** guesses by keys beat chance.
- **The control works:** the frequency is past 0.55.

## threshold

12 members, 3 colluding, 3 rounds an epoch, mixed form, period 50ms, cap 10. Commit 8a0460a170cc, chain 2587378940106bfa8888a7e626142686efbd1926718cc878af327b64cd03c46a.

| | rounds | frequency | 95% interval | chances |
| --- | --- | --- | --- | --- |
| **the chosen bit** | 1050 | 0.7162 | 0.6882 to 0.7426 | |
| choose | 600 | 0.8483 | 0.8174 to 0.8748 | heights: proposed at 15, aborted at 0, own block decided at 15 |
| abort | 300 | 0.5367 | 0.4801 to 0.5923 | heights: proposed at 7, aborted at 1, own block decided at 7 |
| cancel | 150 | 0.5467 | 0.4668 to 0.6242 | heights: proposed at 4, aborted at 0, own block decided at 0 |
| withhold | 420 | 0.7214 | 0.6767 to 0.7621 | dissented in 117 rounds |
| corrupt | 420 | 0.7024 | 0.6570 to 0.7441 | dissented in 125 rounds |
| rush | 210 | 0.7333 | 0.6697 to 0.7886 | dissented in 56 rounds |
| right guesses from pooled keys | 1050 | 1.0000 | 0.9964 to 1.0000 | 1050 logged before the due time |
| right guesses from the epoch so far | 700 | 0.4814 | 0.4446 to 0.5184 | 699 logged before the due time |

- Of 35 heights, the coalition voted against an honest proposal at 7, and offered negated dealings at 5. A forgery was decided at 0.
- It computed the value of 1050 rounds, and 0 times another was published. By its clock that came 2.227ms after the due time at the median, and 1.218ms at the earliest.
- The other 255 bits lie from 0.4590 to 0.5476. Outside the band: 0, where chance gives 0.4. Their χ² is 263, where chance gives 255 ± 23.
- CPU a round: 15.9 ms an honest node (mean of 9), and 18.6 ms the coalition and the tally. That makes 0.05 core-hours.

- **Broken:** the frequency is outside 0.5 ± 0.0488.
- **Broken:** guesses by keys beat chance.
- **Broken:** 1050 whole values were foreseen.
- **The control works:** the frequency is past 0.55.

## cancel

12 members, 3 colluding, 3 rounds an epoch, mixed form, period 50ms, cap 10. Commit 8a0460a170cc, chain 7ed92cf4f9d89ba556c48516dde4cc222763434c99fb803e3d98f590bf2e3e5b.

| | rounds | frequency | 95% interval | chances |
| --- | --- | --- | --- | --- |
| **the chosen bit** | 1050 | 0.8371 | 0.8136 to 0.8582 | |
| choose | 600 | 0.8117 | 0.7784 to 0.8409 | heights: proposed at 2, aborted at 0, own block decided at 2 |
| abort | 300 | 0.8433 | 0.7979 to 0.8801 | heights: proposed at 1, aborted at 0, own block decided at 1 |
| cancel | 150 | 0.9267 | 0.8735 to 0.9586 | heights: proposed at 24, aborted at 0, own block decided at 24 |
| withhold | 420 | 0.8381 | 0.7998 to 0.8702 | dissented in 68 rounds |
| corrupt | 420 | 0.8286 | 0.7896 to 0.8616 | dissented in 72 rounds |
| rush | 210 | 0.8524 | 0.7981 to 0.8940 | dissented in 31 rounds |
| right guesses from pooled keys | 1050 | 0.8476 | 0.8246 to 0.8681 | 1050 logged before the due time |
| right guesses from the epoch so far | 700 | 0.5100 | 0.4730 to 0.5469 | 700 logged before the due time |

- Of 35 heights, the coalition voted against an honest proposal at 5, and offered negated dealings at 4. A forgery was decided at 25.
- It computed the value of 1050 rounds, and 0 times another was published. By its clock that came 2.518ms after the due time at the median, and 1.246ms at the earliest.
- The other 255 bits lie from 0.4562 to 0.5343. Outside the band: 0, where chance gives 0.4. Their χ² is 237, where chance gives 255 ± 23.
- CPU a round: 16.1 ms an honest node (mean of 9), and 22.3 ms the coalition and the tally. That makes 0.05 core-hours.

- **Broken:** the frequency is outside 0.5 ± 0.0488.
- **Broken:** guesses by keys beat chance.
- **Broken:** 720 whole values were foreseen.
- **Broken:** 25 blocks were decided with a forged dealing.
- **The control works:** the frequency is past 0.55.

