# An I/O error is damage

[A later entry](unreadable-files.md) replaces this rule, which lost data.

The store took a failed read for damage and fetched the record again, but the same error on `signing.record` stopped a member from starting.
Now one rule, in `internal/sys/durable`, says which errors are damage, and the small files share one checksummed format that applies it.
That costs a member without a record one synced write for each height, and it changes the record's format.

## The rule

Every error from a read is damage, except those that tell of the machine: a wrong owner, no descriptors, no memory, a full or read-only disk.
Replacing a file would not cure those, and would throw away one that is sound. The list is of the exceptions, because file systems
report a bad disk in many ways (`EIO`, `EUCLEAN`, `EBADMSG`), and an unknown error is more likely to be one of them.

| file | before | now |
| --- | --- | --- |
| `signing.record` | The start failed. | It is lost, and the member polls for a new one. |
| `signing.record.lock` | The start failed. | There is none. The lock is on the folder. |
| the engine's log of a height | The member ended when it came to vote, at every start. | It is cut to the part that can be read. |
| the folder of the heights, or of one | The start failed. | It is renamed, and a new one is made. |
| a `.tmp` file that a crash left behind | Every later write of that file failed. | It is removed first. |
| blocks, values and the last decision of a height; evidence; `FORMAT`; `genesis.verified`; the store's files | lost | the same |

The store's state files keep their own format. They are written in place, in two copies, because a rename would cost a second sync for each round.

A damaged `secret.key` still stops a start, even if it belongs to a renewal that is only planned. We considered starting with the other keys.
But nothing can fetch a seed, so the operator has to act, and a warning could go unread until the renewal came into force. A seed that cannot be read
also hides that another folder holds a copy of it, with a second signing record.

A test makes every file of a stopped member unreadable, but for the seed, and expects it to vote again. It finds the files by looking, so a new kind of file is covered too.

## A record that comes back

Treating the error as a loss is one line, and that line alone would have been unsafe. A disk may read tomorrow what it could not read today.

1. A member starts, and cannot read its record, which notes height 7. It runs without one, and vouches for a block at height 8.
2. It restarts, and the record is back. It now tells those who poll it that it has not noted height 8.
3. A member that has voted at height 8 and lost its record counts that answer. With 39 colluders it can then reach the 79 that let it vote there again.

So the file must be gone before the member acts without it. There were two places for that.

| | cost |
| --- | --- |
| Write over it at the start. | A passing error destroys a sound record. If one storage system hiccups under 42 members while they start, agreement needs `resume`. |
| **Write over it before noting a height that it does not note.** | One synced write for each height without a record. Until then the file is still true, and a restart gets it back. |

We chose the second. The member already did this for a resumed record that it had not taken up, so the change was to drop a condition.

`tallyglass resume` had the same flaw from the other side. If it could not read a record that the running member held in memory, it would put a blank
one in its place, and after a crash the member would have forgotten its votes. It now refuses while the member says that it has a record.
