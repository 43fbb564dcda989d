# How to attack the cluster, and how to know that the attack could have won

The promises are about what clients see while real processes fail. So the laboratory runs real
processes, records clients, and leaves the judging to a pure checker that sees only the record.

## Bad networks
| option | verdict |
| --- | --- |
| packet filters and namespaces | real, but needs root and tools, and not every kernel can delay packets |
| one proxy process, with a peers file for each node | 7,140 pairs × 2 lanes × 2 sockets is 28,560 files (calculated), over a limit of 20,000 |
| a proxy process for each node | fits, and keeps the product binary, but sees only TLS, so it records no votes |
| the node built by the lab, with its own dialer | chosen |

The lab's member calls the same `member.Run`. Its dialer holds, delays or breaks bytes below TLS. The
same member can have a wrong clock, a record of what it sends and an attacker, so one mechanism serves for all four.
Loss is modelled as TCP shows it: a stall of 200 ms and a round trip. What this cannot show is TCP's
own back-off after a long partition. The runs on several machines cover that.

Crashes, pauses and disks need none of this, and use the product binary. One or two members are then
witnesses, which record what the others send them. `--tap-all` records at every sender instead.

## Bad disks
A wrapper round the file system inside the process would test the wrapper's idea of a disk, and miss
CometBFT's log and the signing record. An ext4 volume on a loop device gives all four faults for real:
`fallocate` fills it, a freeze hangs it, and the shutdown call that xfstests uses makes it fail and
lose all that was not synced. Each power cut writes a canary without a sync, and checks that it is gone.

## A buffer hides a dead consensus
Rounds are sealed minutes ahead. A test that only watches rounds would pass with agreement dead. So
scenarios also wait for a block to be certified under the fault, and start most faults in the middle
of one, going by the votes that a member has signed.

In the same way, peers hide a lost write: the member fetches it again. So after a power cut members
are first started alone, and must serve their newest round from their own disks.

## Can it fail?
The checker's tests plant each violation in a made-up history. Then three faults were put in the
product itself (measured, n = 7):

| planted | caught by | runs |
| --- | --- | --- |
| the store does not sync | `power-cut`: a round that was served is gone | 2 of 2 |
| the signer forgets its record at a restart | `stalled-wipe`, `stalled-amnesia`: no-conflict | 6 of 6 |
| shares leave 300 ms early | `fast-clocks`: not-early | 1 of 1 |

## Where it could pass when it should not
A reading of the laboratory found five such places. Each new check was seen to fail once (measured, n = 7).

| the hole | now | planted, and caught |
| --- | --- | --- |
| a member that did not answer was read as zeros, which are within every bound | a reading that is needed is retried for 5 s, and then fails the run | a flooded member is stopped |
| on-time went by the first server to have a round | each mirror must have it within 3 s too, and no waiter of the load may miss it | the mirror is stopped for 8 s: both fail |
| no backlog at 7 members was long enough to be held to 10 rounds a second | `backlog` seals 96 rounds ahead and halts for 64, and fails if nothing was timed | a store that takes 150 ms a round: 8.1 a second; and `halt`, made to require a timing |
| any failure to make a volume was a skip | only the lack of Linux, root or loop devices is | `mkfs.ext4` fails |
| a silent attacker passed every Byzantine scenario | each names a kind of message that a trick must have sent to an honest member | `split-brain` without its proposals |

A mirror is [meant](mirror-following.md) to be on time while one upstream is sound. Here it follows f + 1 members, so
it owes the schedule whenever the beacon does. `false-history` has f + 1 faulty, but the colluders lie only to
members, and serve mirrors truly.

The taps could not show an attack: they keep only what honest members commit themselves to. So a traitor writes down
the kinds of message that its tricks send. That shows that the main trick fired, and not that every trick did.

## Wrong guesses
- That a backlog of 30 rounds would do. The slow store, good for 6.7 rounds a second, passed at 12. The clock starts
  with the first round, which brings a whole batch with it. Over 64 rounds that matters less, but the rate of a short
  backlog is still flattered.
- That killing a member in the middle of a block and restarting it tests double signing. On loopback
  the others decide within 200 ms, before it is back. The `stalled-` scenarios keep the height open.
- That the warm-up could assume the whole machine. With 29 clusters starting at once, five had not
  sealed round 1 when it was due, and failed on time before any fault. The estimate now counts
  neighbours, and the devnet links its program instead of copying 60 MB ahead of the first fsync.
- That a busy machine only adds noise. Shared with other work, at 500 to 1,700 runnable threads on 32
  cores, it failed many runs on time, and two of the causes were the system's own: epoch work at low
  priority [starved](epoch-work.md#the-price-of-low-priority) when it was most needed, and a halt spent the reserve. See
  [the results](version-1/faults.md). Each result now says how saturated the machine was. That
  figure excuses nothing: the run still fails.
- That any honest member could say which height comes next. A newcomer has certified none. After a motion had shortened the
  lookahead, `replace-all` sometimes asked one, and then expected its next motion in blocks that were decided before the motion
  was written. It failed when the true block's first maker was also faulty. The script now takes that height from the lineage.
