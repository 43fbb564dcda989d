# Scattered reads of old rounds, at a relay and a mirror

## The problem

With a year of rounds, a mirror's core served 3,400 cold rounds a second, where the disk gave 116,000 reads. A relay served 73, since it checked a tile of 120 rounds for each. The aims were 15,000, and 2,000 by Zipf.

The old and the new build took turns, three times each, on one core of a virtual machine with 32 (AMD EPYC). The chain had 120 members, 1.8 million rounds and 119 handovers.
There were 256 connections, for 2 s at a mirror and 7 s at a new relay, each from a cold cache. Every answer was verified afterwards, and none was wrong. A year of rounds is still to be measured.

| reads a second | before | after |
| --- | --- | --- |
| mirror, uniform | 1,950 to 2,580 | 5,200 to 5,750 |
| mirror, Zipf | 4,570 to 5,300 | 9,900 to 12,100 |
| relay with three upstreams, Zipf | 157 to 167, and it refused 31% | 1,060 to 1,170 |
| the same, uniform | 26 to 31, and it refused 75% | 530 to 550 |

**Neither aim is met, and no roofline forbids either.** The profiles below are single runs on a smaller machine, whose other cores were overloaded. There the uniform row went from 2,300 a CPU second to between 3,500 and 4,300.

## The mirror

A round needs two sectors, one for its opening and one for its seal. A program in C read cold sectors of the same file:

| how | CPU for a sector |
| --- | --- |
| eight threads that open, read and close | 19 to 21 µs |
| the same, with the file kept open | 12 to 17 µs |
| the same, with `O_DIRECT` | 12 to 17 µs |
| 32 started by `fadvise`, and then read | 6 to 8 µs |
| 32 at once by io_uring | 8 µs |
| 32 at once by AIO and `O_DIRECT` | 5 µs |

A cached round costs 14 µs on a quiet core, and the Merkle path and checksums about 10 more. So the limit is about 40 µs, or 25,000 a second (calculated), and does not forbid the aim.
On the crowded core, sending an answer alone took 40 to 46 µs, and the limit was about 12,000.

- **A read looked in four places,** of which three are for spare files. It now stops at the first that has the record sound. That gave 3,100 by itself, in a run at another time.
- **A blocking read cost 40 µs,** since Go hands its core to another thread and takes it back. Now a read that must not block starts the disk, other readers run, and a second read finds the bytes. A read then costs 28 µs.
- **Opening a file** no longer tries to poll it, a round's JSON is written without reflection, and a lone core has 32 reads under way. These and the last were measured only together.

Of the 220 µs that were left, the disk's reads took 56, sending 46, opening and closing 26, rendering 19 and the Merkle path 17. The rest is spread over goroutines' stacks, garbage and queues.
The next steps would be to keep files open, and to submit reads in batches from the event loop. The first hides a deleted file from readers, and the second needs io_uring, which containers often forbid. Neither was built.

## The relay

By Zipf, each tenfold of age gets as many reads. So about a third of the reads of a year fall on a block that no cache of ours would hold, and half on a round that is new. A short run from a cold start has more: about 60% were new in ours.
A new block needs a certificate, at 0.8 ms in a batch. A new round needs its opening checked, at 0.25 ms. That makes 0.4 ms a read, or 2,500 a second, before any request to an upstream (calculated, for the crowded core).

| option | verdict |
| --- | --- |
| Smaller units in the relay's store | Each write copies the list of what is held, and saves an index. With thousands of fragments we reckoned that at 0.4 ms. |
| A hash for every block, so that no signature is needed | It must first read all seals, which are 2 GB a year. |
| Eight blocks for each signature | About 13% better by Zipf, and 15% worse for uniform reads (calculated). |
| **Single blocks beside the store, checked in batches** | Built. |

- **A block comes with the seal after it.** One certificate proves both, and the answer is then final for caches. A retired committee's block still needs a majority, or the hashes from an anchor.
- **A block's openings are fetched together, and checked when asked for.** After two rounds in a row, the rest of the block is checked at once.
- **Readers share their pairings.** A batch stays open 0.1 ms for each other reader that is waiting, so a lone one never waits. If it fails, each reader checks its own.
- Ranges, transcripts, shares and tiles still come by the tile.

Certificates take 36% of the CPU, openings 19%, and requests to upstreams most of the rest. A hearing asks each upstream for a whole seal for each retired block, where one request for pins would do.
A relay has 96 such reads under way for every four cores, so that it stays below a member's limit on connections. Far from its upstreams, that bounds it before the CPU does: at 50 ms, to about 600 new blocks a second (calculated).

    lab/scripts/old-reads.sh DIR LAST mirror relay
