# Why a member's memory grew

**Problem.** At 120 members, resident memory rose from 75 to 112 MiB in an hour. It should be flat.

**Cause.** Pebble starts a memtable at 256 KiB, doubles it each time that it fills, and keeps a spare. Our four were
allowed 28 MiB, so 56 with the spares, and took hours to get there. The product has no cgo, so they lie on Go's heap, and
the collector lets garbage grow to match them. A build with cgo hides half of it, and our first probe was one. A small
part was the cache of 1,024 recent rounds, which took 34 minutes to fill; a member now keeps 256.

**No leak was found.** Four members ran at ten rounds a second, while one was killed every few seconds and wiped at
every tenth start. Over 3,300 rounds, 1,650 heights and about 140 restarts, another's live heap grew by 120 KB, mostly in
bounded caches. Goroutines stayed between 54 and 58.

**Options.** Filling the large buffers at the start would be flat, but high. Small memtables alone make small files,
which Pebble never joins since they do not overlap: about a million in five years, each with its entry in memory
(calculated). So a member has memtables of 256 KiB, a cache of 3 MiB and 16 open files, and joins its files itself
whenever they add up to 16 MB of shares. That writes each share a third time. Mirrors are as they were.

One store, fed the records and reads of 120 members beside 15 MiB of other heap (`experiments/memory`). Resident MiB, measured:

| the chain's age | 10 min | 30 min | 1 h | 2 h | 4 h | 20 h | 10 days |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 52 | 61 | 82 | 111 | 163 | 164 | |
| after | 53 | 59 | 62 | 63 | 64 | 63 | 64 |

The live heap after the change was 21 to 24 MiB throughout. After ten days there were 308 files.

Twelve real members at five rounds a second write shares as fast as 120 do. Median resident MiB under 50 reads a second, measured:

| minute | 1 | 5 | 10 | 15 | 20 | 23 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 51.3 | 60.0 | 66.4 | 75.5 | 80.3 | 88.0 |
| after | 51.3 | 59.1 | 61.3 | 62.2 | 62.6 | 62.6 |

**It is still not flat.** In [the review's hour](../docs/results/promises.md#the-hour) at 120 members, memory rose from 71 to 82 MiB, and
by 1.4 MiB in each of the later ten minutes. Heap profiles of 81 members, 20 minutes apart in another run, show three things growing:
rendered answers (1.3 MB a member), Pebble's cache (0.9 MB), and links' TLS read buffers (0.3 MB), which grow when a peer first sends a block.
All three are bounded. The last fills slowly, since a member gets each block from one peer of 119, and neither probe above had so many
links. That these explain the whole hour is a guess, until a longer run shows it.

**What it broke.** A block's shares are now larger than a memtable, so each starts a new log. If the disk is full just
then, Pebble panics, and its own unlocking turns that into a crash that cannot be recovered. A member now checks each
write to a log, and stops with one line as before.
