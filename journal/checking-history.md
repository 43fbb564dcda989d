# Checking years of history

## The problem

A stress run on a year of 120 members (15.8 million rounds) gave, on one core: `export` 3,600 rounds a second, `verify` 3,700, a mirror's refill 4,200, and `audit` 5,000 for proofs, 440 for transcripts and 86 for shares.
Adding one tile to an export of 5,000 took 160 s, since it checked the whole folder again. For five years that was 6 hours each night, and 11 days for an audit (calculated).

The goals were a minute for a night, 10,000 rounds a second for `verify` and a refill, 1,100 for transcripts and 250 for shares, with no check left out.

**Every figure above [Weights of 128 bits](#weights-of-128-bits) was taken or calculated with weights of 80 bits,** which were not kept.

## The roofline

These are µs, measured in gnark-crypto 0.22 on an AMD EPYC with AVX2, where a product in the field takes 0.040.

| | G1 | G2 |
| --- | --- | --- |
| decompressing a point | 18 | 39 |
| the test of its group | 51 | 79 |
| the same by gnark-crypto's batch | 17 | 39 |
| adding a point to a sum | 0.73 | 1.93 |
| a multiplication; of the generator | 125; 107 | 253; 220 |
| the members' multiplication, with the test of the group | 73 | 113 |
| a term of a sum of 8,192, under weights of 128 bits | 6 | 22 |

Hashing to G1 takes 92, a Miller loop 231, and an Ed25519 signature 60. The floors below are calculated from these, and count only what the formats force.

| work | what no batch removes | floor | ceiling, rounds a second |
| --- | --- | --- | --- |
| a round | Two points decompressed (57) and put in 80 subsets (21), and a thirtieth of a certificate (6). | 84 µs; 60 with our roots | 12,000; 16,600 |
| an epoch's transcripts | For each of 81 dealers: a signature (60), two points (33), and two first moves (219). The proof holds a challenge and no first move, so each move must be worked out before it is hashed. | 27 ms, with the rounds | 1,110 |
| the same, confirmed by gnark-crypto | About 100 more for each dealer. | 35 ms | 850 |
| its shares too | 3,600 points decompressed (18, or 11) and put in subsets (8). | 129 ms; 104 with our roots | 230; 290 |

## What was built

| change | gain by itself |
| --- | --- |
| `curve.Sieve`: the 80 random subsets that test the group are the bits of the weights, so doubling their sums gives the weighted sum too. | 158 µs a round become about 28 (calculated). |
| Batches of 8,192 rounds, where a tile had 120, with their certificates. | With the sieve, `verify` went from about 3,300 to 8,000 on a busy machine. |
| Square roots in AVX2, four at once in limbs of 28 bits, with a squaring of its own. | Decompressing went from 17.6 to 10.7 µs in G1, and from 40 to 22 in G2 (`BenchmarkDecompress256`). |
| Certificates summed by member (`multisig.AllVerify`): 121 Miller loops for a batch, and no sum of keys. | About 600 µs become 340 in a batch of 256 (calculated). |
| First moves guessed by the members' code, and confirmed together. The mix of V joins the same sum. | 900 µs a dealer become 330 (calculated). |
| Shares summed by column under one weight for each row, over 64 epochs. | 72 µs a share become 12, beside its root (calculated). |
| A night checks the tiles at the ends of the index, any outside it, and the neighbours of holes. | Its work is the new tiles, the handovers and a listing. |

A batch that fails is halved, or checked one by one, so the first fault is named. Two words of the dual code, one x times the other, name the member whose share is wrong.

## Independence

An audit is worth having because it does not share the members' arithmetic. An earlier attempt got 3.2 times on `verify` and 3.3 on shares by giving that up, and was not kept.

Here our arithmetic only guesses. gnark-crypto squares each root, and takes it anew if it is wrong. It confirms every first move in one equation, with all the tests of groups.
If that fails, the old check of one epoch gives the verdict. So a bug in a guess costs time, and can make neither a false yes nor a false no.
The sieve is our code, but only chooses what gnark-crypto adds. A reader's program links no guess. An audit's openings used to be checked in the members' arithmetic, and no longer are.

## Going on after an interruption

The audit saves its last seal and its count of signers in the user's cache folder, under a name that hashes the release, the chain, the source, the depth and the range. Later seals must follow from that one.
A verdict on a folder is about its bytes, and another folder may have taken its name. So those are hashed again, and the audit begins afresh if they differ. Times of files were the first idea, but an archive can set them.

## Results

Measured on a quiet machine of 32 virtual cores, three times each and alternately, on a chain of four days with a handover in every 360 blocks. Starting the program is counted. `verify` on one core had a warm cache, and the others an evicted one.
That machine ran the old code a sixth slower than the stress run's did. These runs came before the certificates were summed by member, and before a refill asked for 256 seals at once in place of 64.

| rounds a second | before, one core | after, one core | after, 32 cores | goal |
| --- | --- | --- | --- | --- |
| `verify` | 3,160 to 3,330 | 12,700 to 13,000 | 135,000 to 151,000, in a run of 1.2 s | 10,000 |
| a refill's first 15 to 25 s, beside up to 400 MB of shares | 3,680 to 3,830 | 7,090 to 7,580 | | 10,000 |
| transcripts | 341 to 366 | 809 to 843 | 12,900 to 14,000 | 1,100: missed |
| shares | 68 to 73 | 271 to 278 | 5,230 to 5,410 | 250 |

A night took 4.0 to 4.2 s and 59 MiB, both on one day and on three. An audit of shares takes 105 MiB on one core, and 1.9 GiB on 32. With all 32 busy, each core does a quarter to a third less.

The last two changes were timed only on a crowded machine, once, by CPU time. `verify` went from 9,800 to 10,700 rounds a second.
A refill did 8,100 from its start and, in another run, 10,000 after its first ten seconds, when its requests had grown. So **the refill's goal is not yet shown.**
There a night took 9 s with 1,439 handovers, which are 3 ms each. With the 7,200 of five years and a listing of 660,000 files, it would take about 30 s (calculated).


Calculated for five years, which are 78.9 million rounds, on 32 cores: `verify` 10 minutes, transcripts 95 minutes, and shares 4 hours.

## Weights of 128 bits

Released readers, mirrors and audits had weights of 128 bits, and readers tested each point's group exactly. The sieve first had 80 subsets, which was less of a check. It now has 128, for the weights and the group alike.

This is the CPU time of the batches alone, in µs a round at 120 members: `CountOpened` for 8,192 rounds, and `AllSound` for 64 epochs, which were two repeated. Each ran twice, alternately, on a very crowded core.
The last column is calculated, from the mean ratio and the results above.

| | 80 bits | 128 bits | rounds a second on one core | goal |
| --- | --- | --- | --- | --- |
| openings, and so `verify` | 81; 77 | 96; 109 | about 10,000 | 10,000: no longer shown |
| transcripts | 1,764; 1,244 | 1,876; 1,639 | about 700 | 1,100: missed |
| shares | 4,695; 4,488 | 5,135; 5,327 | about 240 | 250: probably missed |

A refill pays the same 15 to 30 µs a round more, so it probably misses its goal too.

## What an attack tried

Reading found no way past a batch, nor past a bookmark. Exports were killed 11 times as files appeared, with a range, with claims, and on top of one by `e9cccf82`. Each ended valid after another run.
`verify` named a flipped inner tile, and a killed audit of a mirror went on. Both guides ran on a devnet. The faults that it found are in [the list of draws](listing-draws.md#what-an-attack-found).

## What is left

- **Transcripts miss their goal,** and are at the ceiling for a confirmed check. Trusting the guesses would just reach it. So might guesses made wholly in AVX2, which would need formulas for both curves there.
- The Ed25519 of curve25519-voi took 34 µs against 60, which is 6% of the whole. It was left, since an audit must refuse exactly the signatures that members do. A batch of signatures does not.
- Own multiplications on gnark-crypto's additions came to about 490 µs a dealer on paper, against 410 for guesses, with more code.
- Openings are fetched only where seals are held, so requests for 64 seals had kept their batches small. A refill still reads each seal back twice.
- A night no longer finds damage to an old tile. Reading 13 GB in a minute would take 220 MB and 11,000 files a second from a cold disk, so that is left to `verify`.
- [A whole year](a-year-of-history.md) has since been measured.

The first guess was that batching alone would do. It left `verify` at 8,000 and shares at 205, with half of the time in square roots.
