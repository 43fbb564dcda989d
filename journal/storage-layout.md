# How history lies on disk

We chose twice. The first choice was Pebble, a database, and [that entry](#the-first-choice-pebble) is kept below.
The second was flat files, and is what the product has.

## The problem
The Pebble store repaired damage by dropping everything after it, and fetching that again. An attacker flipped one bit
on each of 120 members, each in a different place, and restarted them. 104 published rounds vanished from all of them,
though every record was whole on nearly every disk. So a store must lose only the records that are hit, and go on
working while they are fetched. That means holes, which also let an empty member fetch the newest records first.
Five years, or 78.9 million rounds, must still open in 5 s and read in 10 ms at p99.

## The options
Measured with `experiments/layouts` at the sizes of 120 members, with one epoch a block. Each store held five years of
seals and openings, the commitments of about a million rounds, and the shares of about 150,000: all of them would take
550 GB. Each was filled twice and measured three times after each filling, and the table gives the range of the six.
Other work kept the 32 cores busy (a load of 15 to 42, and higher for Pebble's first filling), so small differences
in time mean nothing. "Cold" means that the files were dropped from this machine's cache. Its disk is virtual, and
may have a cache of its own.

| | flat files | a Pebble database for each kind |
| --- | --- | --- |
| **one flipped bit, halfway through history: to be fetched again** | **1 round** | 39,495,240 rounds |
| and the store is closed for | no time; served again in 5 to 11 ms, without the fetch | 6 to 7 s |
| open, cold | 98 to 196 ms | 57 to 247 ms |
| read a random round, cold, p50 | 0.22 to 0.31 ms | 0.63 to 0.80 ms |
| the same, p99 | 0.8 to 2.7 ms | 2.0 to 3.2 ms |
| peak memory of that process | 22 to 33 MiB | 40 to 48 MiB |
| a new round is durable and readable, p50 | 0.21 to 0.29 ms | 0.26 to 0.39 ms |
| syncs for a round | 2, of which readers wait for the first | **1** |
| written a round, with its shares | 19.3 KB | 25.8 KB |
| size on the disk | 18.0 GB | **15.5 GB** |
| lines, without tests | 2,030, with holes, metrics and the second copy | **1,290**, without them |
| the product's binary | 48 modules, 38 MB | 64 modules, 50 MB |

The second filling of flat files also had 2,300 empty files, as many as five years of commitments and shares make,
since a start lists their names. That list is all in a start that grows with the chain.

**Choice.** Flat files, for the first row. Pebble could be taught holes too, and we did not try that. But its unit of
damage is a block of many records, or a file of 4 MB if the file's index is hit, or a whole database if its manifest
is. A record's place in a flat file is arithmetic, so no damage can hide a sound one. The earlier claim that flat files
win every column was made for a toy that did not survive a power cut. The real ones take more lines than Pebble's
wrapper, where a review had estimated 600, and 2.5 GB more in five years, which is 0.5% of a member's disk.

## What a power cut on every member may do
A disk writes whole sectors of up to 4,096 bytes, and a power cut can ruin all of one. Members write each round at the
same moment, so one cut could ruin the same old records everywhere, and then nobody could fill the hole.

- **Seals, commitments and shares** each fill whole sectors. Writing one touches no other.
- **Openings** are 64 bytes with their checksum. A sector for each would take 323 GB (calculated), and a second copy of
  all would put two syncs before every round. So the sectors about to change go to a redo file first. That also makes a
  batch all or nothing: rounds 10 and 12 without 11, on every member, would be a gap.
- **The tip and the seal before it** are one write. If the new tip lasted and the seal did not, the old tip's block would be
  gone. If only the seal lasted, it would pin a block that nobody held.
- **Every write is of whole sectors.** Changing part of a sector needs a read, so a repair of an unreadable one would fail,
  and stop the member at every start.
- **A start syncs the newest files and drops them from the cache before it reads them.** Otherwise it could show what a
  killed process had written and not synced, or what a failed sync had left in the cache.

## Knowing the holes without reading everything
Holes could be left to the scrub to find again, but that takes two days after each start. An index saved at every
write would double the syncs. So the index, kept twice, names the few zones of 1 MiB that may have been written since
it was saved. It is saved before a write to any other zone, and once a minute. A start reads those zones and the
newest eight of each kind. If both copies are lost, a start believes the files' lengths: every sound record is served,
and old holes stay unknown until a read or the scrub meets them.

The checksum is 16 bytes of SHA-256. With a CRC of 32 bits, some slot of zeros among 79 million would pass for a
record with a chance of 2% (calculated).

## The second copy
`pending/blocks` is the same store with files of 1 MiB, so it needed no format of its own. A member that knows no round
yet cannot tell by its own rounds which blocks are old, and would copy all history beside its keys. So it also goes by
the seals: a block is decided only after a round one lookahead before it is open.

## What went wrong
- **Members went back in time.** The first run of `wipe-all`, in which every data folder is lost, lost no round. But the
  members went on from a round up to 32 older, and for a moment denied rounds that they had served. Writing every
  opening to the second copy would have added syncs to each round. Instead the redo file of new rounds, which is written
  anyway, now lies in `pending/blocks`.
- A scenario flipped a bit in the same seal on every running member, by mistake, and nobody could repair it, though each
  had a sound copy in `pending/blocks`. That was read only at a start. Now each copy repairs the other once a minute.
- A restart took pruned shares back, since their file was still there and they were sound. The index now says what was pruned.
- The new tests all passed at their first run, which proved nothing. Of 28 faults that we then planted in the store, 4
  went unnoticed. Each has a test now.

## The first choice: Pebble
This is as it was written then. The store is in `experiments/layouts/pebblestore`, and the flat files here are the toy.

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

### Large records lay in pieces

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

## What a round waits for

The redo file is there because a power cut can ruin a whole sector that is being written, and could do so on every member at once.
Other records never share a sector, but openings are too small for that. So they go to the redo file first, with their neighbours.
That is the only sync that a round waits for. Their own file is synced when the round's peak is over (`store.Store.syncOpenings`), and always before the redo file is used again.

The room for any other record depends only on its kind and on how many members its committee has. A block's claims seldom fill
their room, and the sectors that they leave empty are never written.

## What one bad byte does
A store holds five kinds of *record*: seals, openings, commitments, encrypted shares and claims. A record's number says in which file
it lies, and where (`store.layout.eraOf`). Its checksum also covers its chain, kind and number, so that a record in the wrong place counts as damaged too.

1. **Somebody notices.** Every read from the disk checks the checksum (`store.table.get`), and every write checks the records
   that share its sector. If nothing touches that record, the *scrub* finds it (`store.Store.scrub`). That is a slow background
   pass over all the files, which takes about two days for five years of history.
2. **The record becomes a *hole*.** `store.table.publish` takes it out of the set of records that are held, which raises [an alert](../docs/RUNBOOK.md#tallyglassstoredamaged).
3. **Readers go elsewhere.** Unless the round is still in memory, the API answers 503, and the client asks another server.
4. **The hole is filled** by the code that fills an empty store (`fetch.machine.observe`).
5. **The repair is read back** (`store.table.readBack`). If that fails, it raises [another alert](../docs/RUNBOOK.md#tallyglassunreadablefile),
   and is tried again after 5 s, and then after ten times as long each time.

To watch this, run `tallyglass devnet --dir d` until it prints rounds. Then spoil a byte at member 0, whose address is the first `url` in `d/devnet.json`.

    printf X | dd of=d/data/node-0/store/commitments/000000000000 conv=notrunc
    curl -I $URL/v1/epochs/0/shares    # 503, unless the scrub came first; a second later, 200
    grep damaged d/logs/node-0.log

A bad byte in any other file does no more harm. Here `store/` is in the server's data folder, and `keys/` is a member's key folder.

| file | what it holds | if it is damaged |
| --- | --- | --- |
| `store/KIND.index.0` and `.1` | which records are held | The other copy is used, or else the files' lengths until the scrub knows better. |
| `store/tip.0` and `.1` | the tip and its notice | The other copy is used, or it is fetched again. |
| `store/id-*`, which is empty | the ID of a mirror's store | The store gets a new one, which members list within a block. |
| `store/lineage.0` and `.1` | the handovers | The same, but a member has two more copies beside its keys. |
| `store/openings.redo` | the last write of openings, which share sectors that a power cut could ruin | Nothing is lost, unless the power also failed within a quarter of a second of that write. |
| `keys/pending/blocks` | a second copy of the newest blocks, round and cues, in case all members lose their stores | Once a minute, it and the store each get the blocks that only the other has. |
| `keys/pending/heights` | the blocks and votes of the height that is being decided | The file counts as absent, which costs time but never safety. |
| `keys/signing.record` | the member's last vote | The record counts as lost, and the member makes a new one. |

The exceptions are `secret.key`, `genesis.json`, `peers.json` and the settings, which the operator must restore from a copy. A failed *write* is also different.
Nobody knows what is on the disk after one, so the process stops, and starting it again is the recovery.

After a crash, a store may hold records of a block that [the operators then replace](../docs/PROTOCOL.md#resumes). So commitments, shares and claims are
held to their headers at every read (`store.table.dropForeign`).

### A file that cannot be read

A file that gives an error may be sound, and newer than every other copy. So **such a file is never replaced or taken for absent** (`durable.Judge`).
A command fails, and a server waits until it can read the file or its operator [gives it up](../docs/RUNBOOK.md#a-file-cannot-be-read). But a server does not wait for what it can do without:

- **History** can be fetched, so an unreadable record is a hole. It is also read again every 5 s.
- **One of two copies in a folder** stays where it is, and is written to a `.spare` beside it from then on (`store.stateFile.load`). So are indexes and redo files.
- **The engine's log and `keys/genesis.verified`** only save time. They are renamed, and begun anew (`durable.ReadDispensable`).
