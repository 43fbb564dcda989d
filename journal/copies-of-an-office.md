# Copies of an office's folder

A tester opened a backup beside the office that it came from, and 200 of 300 sold tickets were withheld for good ([US1](bugs/US1-opened-backup-withholds-tickets.md); measured).
An office that finds a batch cannot see whether it is still growing. It took the folder's lock for proof that the seller had ended, and a copy has a lock of its own.

**The rule:** only the original folder registers, and it lets the seller go first unless the lock proves that the seller has ended.

## Why a short claim can do harm at all

A ticket names its batch's ID before the batch's length is known, and the first claim for an ID is final. We looked for a way to remove that, and built none.

| option | why not |
| --- | --- |
| Let a longer claim replace a shorter one | The seed is the claim's hash, so an organiser who had seen the round could choose between two results. |
| Let a later claim add draws, at a later round | Every checker would change, and a stored "withheld for good" would lose its verdict. |
| An ID for each write | A block has 128 claims for all organisers, and a busy office makes far more writes. |
| The seller watches its open batch's ID | It learns of the short claim a block later, when it has cut that batch anyway. So it only warns, when a stamp holds fewer draws than its file. |

## What tells a copy

| sign | result |
| --- | --- |
| The path | A standby has the same one, and a rename changes it. |
| The host's name, the machine's ID or the device | A new container or a reboot changes them, and an office that stops for that withholds tickets too. |
| A file's inode, or its time of last change | `tar` replaces files in a restore over the original. `chown -R`, as Kubernetes does at a mount, changes that time. |
| The folder's inode | After `rm -r` and `cp -a`, ext4 gave the new folder the same one (measured: 14 both times). Fresh disks number alike too. |
| The folder's time of birth | Two folders from one `mkdir` can share a tick. Programs can set it on macOS and Windows. |
| **Both** | No copy of files keeps them on Linux. Elsewhere the inode stands alone. |

By hand, on ext4 and overlayfs, a relay went on selling after a remount on another device and path, a rename, and `tar -x` or `rsync --delete` over its folder. It refused in copies by `rsync -a`, `cp -al`, and `cp -a` to the same path (one run each).
No real reboot, and no system but Linux, was tried.

Our first mark was one file, with the inode inside. But a standby that had once been started has a newer mark of its own, which `cp -u` keeps, so it would have passed for the original of another's batches.
The inode is now in the mark's name, and any foreign mark makes a copy. The price is that a backup which spans a take-over has both marks, so restoring it needs one more take-over.

A take-over is a command, and no flag. A flag would end up in the settings, which are copied to the standby.

A copy still opens, and gives the receipts of registered batches. Refusing to open would be less code, but a restored backup would then owe receipts and give none, and a relay would stop serving rounds.

## What no sign tells

A snapshot of a disk looks just like the disk after a reboot, and the folders of earlier releases have no mark. So the second half of the rule uses time. The mark also holds the boot and the device.
If those are the same, the lock is proof, and claims go at once. If not, or after a take-over, they wait four blocks, and at least 15 s. A batch whose ID shows it to be older than that does not wait, so the wait never uses up a window.

| wait | covers | costs, on a chain for draws (calculated) |
| --- | --- | --- |
| At every start, with no mark at all | a healthy seller, but no stopped one | 48 s after every restart |
| 18 blocks | any seller whose claims get through, since one with two stamps outstanding cuts only every 16 | 3.6 minutes after a quick reboot or an upgrade |
| **4 blocks, under a new mount** | a healthy seller, which cuts at every block | 48 s after a quick reboot from a crash, an upgrade or a take-over |

On such a chain, a ticket that was sold just before a kill had its result 24 s after a restart, and 71 s after an upgrade from `e9cccf82`. An unmarked copy that was opened beside an office of `e9cccf82` cost none of 9 tickets (measured, one run each).

**What is left** is [OC3](bugs/OC3-snapshot-beside-a-stopped-seller.md). A snapshot or a take-over still withholds later sales if the seller is stopped, cut off or slow for those four blocks. A clone of a running machine has the same boot, and does not wait.

## The tests

`lab/offices` pauses an office whose open batch has outgrown a copy. It then opens the copy in both languages for longer than the wait, or has the copy take over and wakes the office five blocks later.
With the rule taken out, all four cases lost tickets.

The first form of that test asked the copy for a receipt from the very batch that the pause kept from being registered, and so waited out its window. Once, a paused office also died unasked.
The likely cause is that the rig forked it from a thread that later ended, which kills the child. The rig now holds that thread.

## A second person's trial

Somebody who had not written the change tried it on real processes, with a relay and with Node. That found [OC1](bugs/OC1-overlay-makes-the-original-a-copy.md) and [OC2](bugs/OC2-wait-delays-too-much.md).

**The wait.** Four members kept the timing of 120: a block a minute, and a lookahead of 382 s. A reboot was played by changing the mark's `mount`.
These are the seconds from the first sale to the result, for a ticket sold before the stop and for one sold after the start (measured with the relay, one run each). The last column is from a later run, which began 5 s earlier in its block.

| the stop | `e9cccf82` | the first form | with OC2 fixed |
| --- | --- | --- | --- |
| a kill, on the same mount | not run | 402, 402 | 407, 407 |
| an orderly reboot | 402, 402 | 642, 402 | 407, 407 |
| a kill and a reboot | not run | 642, 402 | 647, 407 |
| three of those within seconds | 402, 462 | 642, 762 | 647, 407 |
| an upgrade from `e9cccf82` | | 642, 402 | 647, 407 |

Node gave the same, except that in the first run, on crowded cores, its later ticket came one block later in every case. No ticket was withheld, and repeated reboots did not lengthen the wait.
So a crash with a reboot, or an upgrade, still costs the open batch four blocks. An earlier release does not say that its batch has ended, and without the wait its unmarked backups would withhold tickets again.

We thought of noting an orderly end in the mark. But the next start would have to take that back, which a full disk can prevent and a restore can undo. That a batch has ended at N draws stays true in every copy, so it is in the twin's name.

**The folders** (one run of each, in each language):

| what was done | what happened |
| --- | --- |
| `cp -a`, `cp -al`, `rsync -a` or `tar` during sales, then the seller killed and the copy opened | The copy gave receipts and refused sales. The original then gave every receipt. |
| `mv`, a symbolic link, a bind mount, an old backup copied over it, a remount of ext4 | It sold, and gave every receipt. |
| `mv` to tmpfs, or removed and copied back | It was a copy until a take-over, and then gave every receipt. |
| The guide's standby, with `rsync` five times a second, a kill and a take-over | 27 of 27 tickets had receipts. |
| A snapshot of frozen ext4 on a loop device, opened beside the seller, with and without times of birth | 32 of 32 had receipts. |
| That snapshot mounted read-only | `check` worked in both languages. A relay gave receipts. Node's office does not open there, since it opens `lock` for writing. |
| A take-over killed at its first write, syncs, rename and removals, also in an unmarked folder | The folder was the original, or a copy that a second take-over made one. |
| Three offices started at once | One sold, and two ended. |
| Folders of `bd7d54a` and `e9cccf82`, and back to `e9cccf82`, changing language each time | Every ticket had its receipt. |
| A full disk at an upgrade or a reboot | The batch was registered. After the upgrade the folder stayed unmarked for that run. |
| A full disk at a take-over | It fails and names the cause, so room must be made first. |

Of 18 ways to break `check` in the two languages, nine passed its tests, which now catch all.

## An office's timing and marks

[The registry's page](../docs/REGISTRY.md#an-office) has the files of batches and slips. This is the rest of what an office does with its folder.

- It cuts its batch one second before each block is begun. While two of its claims await their stamps, it cuts only every 16 blocks. A file `waiting/NAME.jsonl.N.last` says that a batch has ended at N draws.
- It cuts a slip 3 s before that closes. If no postmark comes within 2 s, the plans move to the next slip, with new numbers. After two slips in a row whose numbers are said to be used, it goes on from 65,536 times the round.
- It marks its folder with a file `original-INODE-BIRTH`, with the birth in nanoseconds, or 0 to match any. A folder with another's mark is [a copy](../docs/guides/tickets.md#backups-and-standbys).
  The mark has `mount`, which is Linux's boot ID and the device, and `since_ms`, when batches were found under a new mount.
- After a reboot, a new mount or a take-over, it lets the seller go first: it holds back the claim of a recent batch that was left open for four blocks, and at least 15 s. On systems other than Linux it does so at each start.
  Closing an office leaves no batch open, and new sales never wait for this.
- In a standby it reads a short batch again after a minute.
