# Keeping every ticket

Testers lost tickets in five ways ([DT1](bugs/DT1-stale-copy-replaces-batch.md), [DT2](bugs/DT2-tickets-in-a-dead-batch.md), [DT3](bugs/DT3-paused-node-office.md), [DT4](bugs/DT4-locks-differ.md),
[DT5](bugs/DT5-full-disk-holds-back-tickets.md)). Each time the office trusted something that it had not checked: that its file was the registered one, that its claim would get through, or that the folder was still its own.

## One lock for two languages

Node has no call for the system's file locks.

| option | result |
| --- | --- |
| A lease, or a file with a process ID | A lease lapses in a pause. An ID means nothing in another container, or after a reboot. |
| A socket | An abstract one is not shared between containers. A named one outlives a kill, and two offices can race to remove it. |
| `fs-native-extensions` 1.6.0 | It crashed Node 20.20 on loading (measured). On Linux its lock is of a kind that does not exclude the released Go office's. |
| `fs-ext`, or its prebuilt fork | The right lock, but every user of the package gets an install script. The fork has 4.3 MB of binaries, and none for musl. |
| **The command `flock` on a file that Node keeps open; `O_EXLOCK` on macOS and BSD** | The same lock as Go's, with no dependency. An image without `flock` gets a clear error. Only Linux with util-linux was run. |

## When to stop selling

A claim has 256 blocks, of which at least 128 are left when its batch is begun.

| rule | bound | on a chain for draws |
| --- | --- | --- |
| The mirrors have given no current round | 15 s and two periods after the round that follows the last one heard | 21 s |
| A claim has shown in no block | 8 blocks and 15 s after its cut, or after its ID's first round if that is later | about 2 minutes |
| Stamps are seen, but not confirmed | 256 batches, each of up to 16 blocks | about 14 hours |

The times are calculated. We weighed stopping as soon as two stamps were unconfirmed, which needs nothing from the client. But half of the mirrors could then stop an office whose claims all get through.
So the client tells the office of a stamp that is verified and not yet confirmed. A forged one can only keep the sales going: the claim is sent again every 32 blocks until a stamp is confirmed.

Cutting at every block regardless would be simpler than waiting up to 16. But when blocks are full, 129 offices would then build a backlog without end.

## A damaged file that is not registered yet

Leaving it alone loses all of its tickets after 256 blocks. Registering the lines before the damage loses those after it. So each later line is placed by its `check`, which binds its position,
and a lost draw gets a zero leaf. The reader gives up after 64 damaged lines in a row, which bounds its work when the head is damaged.

## What no office can do

- A ticket is withheld if its office stays down, or reaches no mirror that passes claims on, for the rest of its batch's window. The bounds above limit how many those are.
- A backup cannot give what it lacks. Every path needs all the leaves, so a registered batch has receipts only while some copy has all of its draws.
- An office in an old copy may register a short claim before the true one arrives. [It now does so only if told, or if it cannot tell](copies-of-an-office.md).

## The fault test

`lab/offices` plays each fault against a relay and a Node office, on one devnet with blocks of 0.4 s, while three buyers ask for tickets. A checker of the buyers' own must then pass a receipt
for every ticket, first from that office and then from one in the other language. An office must also sell after each fault, so none passes by refusing. Power cuts and full disks are those of a real ext4 volume.

It took 164 s and 169 s on three shared cores. On `bd7d54a`, with each language kept to itself so that the locks hid nothing, only the kills and power cuts passed in both, and the full disk and the old lock in Node.
Its first form let that release's Node office through with half of the mirrors dead. The case now restarts the office, since a client that stays on time needs no confirmations, and waits for the window's end by the chain and not by the clock.

A tester feared that a window could pass while the beacon catches up. With all members paused for three windows, each language's office sold 15 tickets and then refused, and all 30 had their results (one run).
