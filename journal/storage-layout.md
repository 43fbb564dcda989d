# How history lies on disk

**Problem.** Five years is 78.9 million rounds: 85 GB without the encrypted shares, and 540 GB with them. It must
open in 5 s and read in 10 ms. A flipped bit or a lost file must cost no more history than it has to.

**Options.** Measured with `experiments/layouts`, on 180,000 synthetic rounds written as a member writes them. The
machine was busy, so the times are rough; the bytes are not.

| layout | kept, a round | written, a round | files | open | cold read p99 |
| --- | --- | --- | --- | --- | --- |
| one Pebble database, keyed by table and number (built first) | 6,842 B | 21,336 B | 682 | 100 ms | 3.4 ms |
| **a Pebble database for each table** | 6,775 B | 13,813 B | 150 | 181 ms | 2.4 ms |
| flat files of fixed-size records, no engine | 6,836 B | 7,063 B | 5 | under 1 ms | 1.8 ms |

With the raw form of the shares the three kept 16.6 KB a round, and wrote 49.3, 33.5 and 16.9 KB. "Kept" leaves out
Pebble's logs, which are of constant size: 108 MB for the four tables, and 15 MB for one database.

**Choice.** A database for each table. Damage decided it, more than speed. In one database every flush makes a file
that spans all the tables, so losing one recent file makes all of history unreadable. A table that only grows at its
ends has files that each hold one stretch of time. Pebble moves them down its levels without rewriting them, and
repair is one cut. And a round's fsync no longer queues behind a megabyte of shares.

Flat files win every column. But we would own torn writes, segments and pruning, in the one place where a mistake
loses what a client has seen. Pebble meets every target with room to spare, so we kept the proven engine.

**Repair.** A failed read, a compaction or the scrub leaves a note beside the table and tells the owner. The next
`Open` reads that table from its start, cuts it before the file at fault, and cuts the other tables to agree. It keeps
a prefix rather than patch a hole, because then the ordinary catching up is the whole repair. The price: damage in year
one refetches four years. On a mirror, damaged shares cost only shares. On a member they cost the rounds after
them too, since a member holds everything through its tip.

A write that fails stops the process. After a failed fsync nobody knows what is on the disk.

**What went wrong.**
- Pebble reserves a memtable's worth of disk for each log. With four databases a store of 11 MB took 89, and devnets
  of 120 nearly filled the disk. Reserving is now off.
- Random injuries found a crash loop at seed 190. Pebble takes a manifest that has lost its tail for a torn write,
  uses old sequence numbers again, and panics in a later compaction. `Open` now checks the manifest first. After that,
  2,500 random sets of injuries for each role all healed.
- The first test of that fix passed without the fix. It now forces the compaction.
- Listing a table's files fails if one is missing, so the first repair threw away the whole table. It now takes the
  bounds from Pebble's report of the corruption.
- Pebble checks and reads every file at each start unless told not to. The scrub does that instead.
- A first test with 100,000 files took 30 s to open. It had put them all in Pebble's highest level, which a real store
  does not do. In the lowest level, 110,000 open in about a second.

## Large records lie in pieces

**Problem.** At 120 members, `corrupt` rejoined in 37 s and `wipe` in 12. At every read of a bad block Pebble flips each
bit of its first 40 KB and sums the block again, only to name the bit in its error. An epoch's shares were one block of
172 KB, and a repair reads it at least twice. No option turns the search off.

**Options.** Our own checksum would come too late, since Pebble's fails first. A fork of Pebble would be ours to keep.
So a record lies in pieces of 7 KB, and ends with the first piece of another size. A whole record of disk format 1 is
just such a piece, so old folders are read as they are. Older releases would misread pieces, so the format is now 2.

| measured, on a busy machine | whole | in pieces |
| --- | --- | --- |
| find and drop a flipped bit in shares (`BenchmarkRepair`) | 7.8 s | 0.05 s |
| read an epoch's shares (`BenchmarkShares`) | 0.20 to 0.29 ms | 0.33 to 0.36 ms |
| read a random round, cold and warm, p50 | 91 to 110 µs, 62 to 68 µs | 97 to 105 µs, 61 to 65 µs |
| kept, a round | 6,768 B | 6,863 B |

**History was fetched twice** because a start looked only at each table's two ends. A member repaired what it saw there,
and fetched. Then the scrub found another bad file, and it stopped, cut and fetched again. We did not have that run's
logs; in a test, damage was left after the start in 35 of 40 sets of injuries. A member now reads the newest 28 MB
before it starts, which at 120 members is 96 minutes of shares and more of the rest. Older damage is still found by
the scrub, one table at a time. A mirror starts as before, since it loses no vote by stopping.

**A bug found on the way.** A crash while a new table wrote its very first file looked like a manifest cut short, and
the table was set aside with all that it had synced. The power-cut test had never written enough to fill a memtable.
`TestAPowerCutWhileFilesAreJoined` does.
