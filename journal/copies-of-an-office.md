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
| **4 blocks, under a new mount** | a healthy seller, which cuts at every block | 48 s after a quick reboot, an upgrade or a take-over |

On such a chain, a ticket that was sold just before a kill had its result 24 s after a restart, and 71 s after an upgrade from `e9cccf82`. An unmarked copy that was opened beside an office of `e9cccf82` cost none of 9 tickets (measured, one run each).

**What is left.** A snapshot or a take-over still withholds later sales if the seller is stopped, cut off or slow for those four blocks. A clone of a running machine has the same boot, and does not wait.

## The tests

`lab/offices` pauses an office whose open batch has outgrown a copy. It then opens the copy in both languages for longer than the wait, or has the copy take over and wakes the office five blocks later.
With the rule taken out, all four cases lost tickets.

The first form of that test asked the copy for a receipt from the very batch that the pause kept from being registered, and so waited out its window. Once, a paused office also died unasked.
The likely cause is that the rig forked it from a thread that later ended, which kills the child. The rig now holds that thread.
