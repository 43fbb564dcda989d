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
