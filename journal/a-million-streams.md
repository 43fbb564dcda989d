# A million parked streams

[The keeper](keeper.md) had never been timed at full size. **One machine holds a million, and every byte was right. Lag misses 350 ms, and the return after a host's death misses 90 s by far.**
Figures are measured unless they are called calculated.

## The rig

A virtual machine had 32 EPYC cores, of which mirror, keeper and their receiving threads had eight. A million clients took about 32 GB.
The product was d67bc24b, unchanged. **Every figure rests on `experiments/million/loads.patch`,** which changes only the laboratory, and which nobody has reviewed.
It plays several loads after one admission, lets phantoms live through a death, and can spread the crowd's receiving over its cores. We also set `net.core.netdev_max_backlog` to 65536.

    tallylab parked --streams 1000000 --real 2000 --churn 3300 --loss 1 --loads quiet,loss,churn,both
    tallylab parked --streams 1000000 --spread --uplink-mbit 4000 --loss 1 --rounds 8 --loads quiet,restart,crash,loss --faults crash,restart,outage
    tallylab parked --streams 250000 --spread --uplink-mbit 4000 --rounds 2 --loads quiet --faults death

## Lag and CPU

All clients shook hands, and then a kernel program, the *phantom*, stood in for all but 2,000. Each row has 30 rounds and a seal. Churn is 3,300 visitors a second, and loss is 1% each way.
CPU is for one client's round, with its 1.37 to 1.44 frames. A *late* copy had not come within 1.75 s. **In run C the host took up to half of the eight cores** during admission, and 1 to 11% later.

| load | run | p50; p90; p99; p99.9 in ms | late, of 30 million | real clients' p99 | µs: keeper; receiving; mirror |
| --- | --- | --- | --- | --- | --- |
| quiet | A | 188; 324; **360**; 369 | 0 | 356 | 2.14; 1.43; 0.01 |
| | B | 188; 320; **356**; 373 | 0 | 229 | 2.16; 1.39; 0.01 |
| | C | 279; 496; **582**; 623 | 65 | 524 | 2.92; 1.73; 0.01 |
| churn | A | 303; 500; **565**; 598 | 0 | 549 | 3.32; 4.07; 5.41 |
| | B | 254; 418; **467**; 487 | 0 | 303 | 2.95; 3.48; 5.04 |
| | C | 406; 688; **844**; 901 | 131 | 688 | 3.61; 4.25; 5.37 |
| | D | 260; 422; **467**; 483 | 0 | 455 | 2.97; 3.60; 5.05 |
| loss | A | 201; 344; **393**; 549 | 8 | 389 | 2.43; 1.59; 0.01 |
| | B | 207; 356; **447**; 573 | 7 | 385 | 2.51; 1.57; 0.01 |
| | C | 244; 422; **496**; 631 | 23 | 471 | 2.75; 1.77; 0.01 |
| churn and loss | A | 270; 442; **512**; 655 | 16 | 500 | 3.15; 3.85; 4.97 |
| 700,000, with churn of 2,300 | F | 201; 332; **373**; 393 | 0 | 328 | 3.31; 3.83; 5.55 |

No real client missed a copy or lost its stream. Visits that got no round were 3 of 208,000 in A, and 20,897 of 207,000 in C.
**In C's loss the keeper reset seven streams as behind.** We have not traced that. Run E, at 700,000, and F's quiet phase were cut off by our time limit, and gave no lag.

A stream took 1,047 to 1,057 bytes of the keeper and 150 of the kernel. After churn, the whole keeper had 1,175 MB at most.
Nchan was not in these runs. [On another rig](results/before-the-whole-target.md#beside-nchan-and-nginx), with 15,000 clients, its copy cost 15.9 to 20.0 µs.

**Phantoms flatter.** With a million real clients and no seal, a copy cost 1.30 µs to send and 6.23 to receive, and lag p99 was 1,098 ms.
Their acknowledgements probably come singly, and each wakes a thread. A real card would gather them, but that is not shown.

## Where the time goes

| a million, in the runs other than C | quiet | churn |
| --- | --- | --- |
| the limit: the gate's 2.3 µs × 125,000 for each core (calculated) | 290 ms | 290 ms |
| half; 90%; the last | 188; 320 to 324; 377 to 381 ms | 254 to 303; 418 to 500; 492 to 606 ms |
| of the eight cores' first 250 ms: the keeper | 51 to 52% | 39 to 43% |
| receiving | 36% | 39 to 40% |
| the mirror | 0 | 13 to 14% |
| idle, or not attributed | 12 to 13% | 5 to 7% |
| busy over the whole period | 22% | 72 to 79% |

The last are last because they stand at the end of the sweep. The cores compute nearly all the time, and a frame costs 2.6 µs.
With churn, handshakes do not wholly yield: the mirror keeps a core, and its packets share the receiving threads, which outrank the keeper. The laboratory uses `nice`, where the unit has a weight.
So 350 ms holds for about 970,000 without churn, and 650,000 with it (calculated). Holding new connections back during a sweep is untried.

## Every byte, with a million real clients

This is one run, with the faults in this order. Each client decrypted and compared every event. **No byte was wrong, no copy was missed, and no stream broke.** An upgrade was not played.

| phase | rounds | lag p50; p99; the last, in s |
| --- | --- | --- |
| quiet | 8 | 0.59; 1.10; 1.18 |
| the mirror restarts | 8 | 0.79; 3.31; 6.68 |
| it crashes | 9 | 0.65; 3.77; 4.03 |
| 1% loss, from here on | 8 | 0.83; 3.57; 9.44 |
| it crashes | 9 | 0.67; 3.90; 6.95 |
| it restarts | 8 | 0.66; 2.00; 6.75 |
| an outage of 10 s | 13 | 1.72; 17.6; 23.1 |

During the first loss, which met a seal, the crowd's cores were 99% busy and the servers' 91%.

## When the host dies

| | half; 90%; all | the servers' cores |
| --- | --- | --- |
| a million new clients: A | 95; 168; 189 s | 80 to 92% busy |
| B | 85; 160; 179 s | 91 to 93% |
| C | 175; 280; 321 s | 30 to 79% |
| D | 87; 162; 182 s | 88 to 92% |
| all real | 100; 222; 274 s | 90 to 95% |
| 700,000 new clients: E and F | 56; 105; 118 s, and 60; 113; 127 s | 90 to 92% |
| a million return after a death: C | **445,000 after 209 s,** when our time limit ended it | 72 to 91% |
| 250,000 real clients return, with no round missed | 32; 75; **86 s** | 75%, and the host took 6 to 11% |

A first trial with 10,000 came back in 7.1 s, with a lag p99 of 16 ms before that.
A new client costs the mirror 750 µs and the keeper 210, rounds included. So eight cores need 120 s for a million (calculated), and the servers are the limit: beside phantoms the crowd was under two thirds busy.

**We had guessed that a return costs what an arrival does. It costs more.** In C's last 40 s the host took nothing, yet only 1,500 came back in a second, against 5,500 new ones.
The likely cause is that each must first get all the rounds that it missed, so that every delay makes the rest dearer. We took no profile.
