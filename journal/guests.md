# Guests give leave after a restart of all

The rules are [G2 and G3](../docs/PROTOCOL.md#leave-to-vote). [Peers](leave-to-vote.md) free a restarted member if 40 of 120 have stayed up. This is for when fewer have.

## The problem
A restart of all looks just like a restore of all, unless somebody remembers more than the members. At `e9cccf82` a mirror vouched for a block that it had *followed*, on its upstreams' word.
But a mirror knows only what members told it. Seven bugs found echoes that passed for memory ([XK4](bugs/XK4-mirror-vouches-for-old-disks.md), WL1, WO1, UO1, YG1, YG3, ZC1), and their fixes caused halts (UP3, WO3, WA2).

## The rule
The member says whom to ask. While it may vote, it lists the mirrors that keep up with it, each with the ID of its store. A restore brings back the list of that time, and those mirrors are the ones that may have seen what came after.
Each must answer from the same store. So no mirror has to know whether a block is old, and `mirror/followed.go`, its file, two headers and four standings are gone.

| choice | why (by reasoning, unless a test is named) |
| --- | --- |
| "Within one block" is of the best mirror, by each one's last word | A mirror is asked just as the member has a block, so a sound one is often one behind. If all mirrors die together, all stay guests. |
| No mirror counts as ahead of the member | One liar could otherwise make itself the only guest. |
| The list is never emptied, and is written only when it changes | No list asks less than an old one. A write at each block would add two syncs to it. |
| Mirrors that are no guests have 20 s | One may have come back after the snapshot, and outlived the guests. `e9cccf82` gave it that time. It is the wait that peers already have, so no timer is added. It begins when the member hears its peers, and not, as before, when a first mirror counts. |
| One guest must have caught up, and not each | A lone guest's upstreams may be about to give it the lost blocks ([UP5](bugs/UP5-members-outrun-their-mirror.md)). But a guest whose pin is dead never catches up, and has shown all that it served. |
| A list of which `restore-from` names nobody still holds | Operators who restore their members may well set up new mirrors too. |
| Operators end the wait by writing `any` over the list, and not by `risk-old-disks` | That gives true leave, so 40 free the rest, and there is no setting to undo. With `risk-old-disks` it takes 81. |
| With no list, one mirror must name a store | A member that lists only relays, or whose proxy drops the header, would otherwise have no guard for ever, and never know. |
| `status` gives only the hosts of mirrors | It is public, and a path or a user may be a secret. |

**A wrong guess.** At first that ID was demanded before the first seal too. A chain whose members listed only relays then never began (measured). Nothing can have been forgotten by then, so any answer will do.

## What tells a store from its copy
The plan was a random number inside the store. But mirrors are restored from backups too, and the model forks if a restored one keeps its ID.

| ID | what it misses |
| --- | --- |
| A random number in a file | Every copy. |
| That, with the inode and birth of the folder, as [offices](copies-of-an-office.md) have | A backup that is unpacked into the same folder. |
| With those of the file too | `cp -a` over the files, which writes in place, and `rsync`, which skips a file that has not changed. |
| With the file's time of last change | Nothing more, but `chown -R` at a mount would then halt a restart of all. |
| **An empty file that is renamed at each seal** | Chosen, with the places of file and folder. A backup brings a second name, and a store that has lost blocks is behind its name. |

The rename is not synced, since the name may lag. A store of an earlier release has no such file, and gains one when it is opened.
A snapshot of a whole disk keeps everything, and no rule can tell it from a reboot. A file system whose inodes change at each mount gives a new ID at each start, which is safe, but makes that mirror as useless as a relay (argued).

## What it costs
- **A guest that dies or is emptied with the members is awaited,** where one followed mirror used to end the wait. A hostile one can do the same. [That cannot be avoided](leave-to-vote.md#what-is-impossible), and the old rule forked there.
- A chain that starts on time waits for all its mirrors, as [a late one](bugs/TP1-late-chain-waits-for-all-mirrors.md) did. To tell the two apart takes a clock.
- A member with no list goes by [the age of its mirrors' stores](#an-independent-test), and so by their clocks.
- A member makes one request a block to each mirror. A mirror no longer asks each upstream once a second for its word.

## What was run
**The model** (`lab/model/guests.go`) has two mirrors, one snapshot, and any number of restarts, restores and lost stores. The members act as one. It found no fork in 749,620 states of three heights, or in 3,349,098 of four.
Five weakened rules each fork: no ID, one guest for all, any mirror for a guest, listing with no leave, and voting before the block is taken. So do a restored mirror that keeps its ID, and a snapshot from before any list, which is [guarded now](#an-independent-test).

**The simulation** (`TestGuests`) passed its first 16 schedules, with 128 crashes and 16 restores of all. Of its planted flaws, no ID forks at seed 6, one guest for all forks at seed 3, and a list that drops nobody halts at seed 2.
Its mirrors are fed by the simulation, hold no rounds, and meet no handover.

**The upgrade** from `e9cccf82` is `TestAnUpgradeToGuestsHaltsNothing`. Members first, the mirror first, and all at once each went on, as did a restart of all afterwards, and the way back.

**Real processes**, on crowded cores, one run each. The first four rows have seven operators, laid out as the guide says, and the rest have four members and two mirrors.

| fault | result |
| --- | --- |
| WA1: three members restart with the relays that they list | went on |
| YG2: three operators in turn empty their only mirror, and restart | went on |
| UP3: the mirrors stop 60 s before the members, and one never returns | went on |
| All restart, and every mirror is emptied | None voted in 150 s. `status` named the mirrors, and said to delete the list. |
| The same, and then one operator deletes the list, and 25 s later a second | It went on at once after the second. |
| All restart, three blocks after a mirror died | went on after the 20 s |
| Members and mirrors all go back to copies of their folders | none voted in 35 s |
| Then one mirror gets its true folder back, and later the other | None voted in 35 s, and then it went on, with the same rounds. |

**The fault scenarios** now have the default guard, but for the few that [the laboratory's page](../lab/README.md#fault-scenarios) names. Of the 100, 69 were played, with seven members on four cores, and 67 passed at once. Those include the restarts of all, the restores and `upgrade`.
- `thieves` failed, since it takes a thief's blocks for proof of a link, and the thief had fetched them from the mirror. Its thieves now list none. It then passed.
- `handover-amnesia` failed twice while builds filled the cores: once with a gap of 5.5 s after two slow heights, and once before any fault. In both, the logs show that the members had leave before the slow heights began. With no build beside it, it passed. That the load was the cause is inferred.

## An independent test
It found two faults, and both are mended.

**With no list, emptied mirrors gave two values.** That was known for a snapshot from `e9cccf82`, which that release had guarded. A list that was lost or damaged did the same, since it looked just like the operator's step.
On four real members, each case gave 13 rounds a second value (one run each).

| option | verdict (by reasoning) |
| --- | --- |
| With no list, mirrors give no leave | It halts an upgrade of all at once, and a handover to a wholly new committee. |
| A store counts once it has seen its height rise | Members that are restored one by one make it rise. That is [WO2](bugs/WO2-balancer-makes-a-rise.md) again. |
| Keep `followed` for this case | It brings back the whole old mechanism, and its halts. |
| **The store must be older than the start of the first height that the member lacks** | Chosen. A store that was there before a block could be made has not been emptied since that block. It needs no message from members, and stores of `e9cccf82` pass. |

A store is as old as its mark. One from before marks is as old as the oldest thing in it. Neither is older than its folder, or than the mirror's `genesis.json`, so a member's store that is moved in counts as new.
**A wrong guess:** that files' times would do for every upgrade. `TestAnUpgradeToGuestsHaltsNothing` halted when all were upgraded at once, since its young chain was still behind its schedule, and so the mirror was newer than the next height's start.
So a mirror also reads the height in `e9cccf82`'s file `followed`. If its store is older than that file and holds that block, it counts as dating from that height's start. The test is unchanged.

The operator's step is now the word `any` in place of the list, which no accident writes. The model forks without the rule, and not with it (927,792 states). The flaw `guests-any-age` plants it in the simulation.

What remains, by reasoning:
- A mirror whose clock was slow when it was emptied can pass for older than it is. A member that has a list reads no clock.
- On a chain that is behind its schedule, a member with no list may refuse a new store that has lost nothing. Its peers or its operator end that wait.
- A member that knows no seal takes any answer, as in `e9cccf82`. That looks just like a chain that begins late.
- Where the system tells no time of birth, a store of `e9cccf82` counts as made at its upgrade, and a copy that keeps its times counts as old. Upgrade such mirrors some blocks before their members.
- A snapshot that holds the word `any` takes any store. The word lasts until the member's next block.

**A list was never written again** if it was lost or waived while the member voted, since it was compared only with the one in memory. An operator who took the step just after 40 others had freed the member left it unguarded until its mirrors changed. The file is now read once a block.

These ran once each after the first fix, and before `followed` was read, on four members with a mirror each. A reader asked all eight for rounds throughout, and none got two values.

| fault | result |
| --- | --- |
| Snapshots from `e9cccf82`, and emptied mirrors | None voted in 30 s. So it was with the members' old stores moved into the mirrors. With the true mirrors it went on. |
| All members and mirrors are upgraded at once, and later restart after a handover | went on |
| All restart, and every list is lost | went on |
| All are restored with truncated lists, and the mirrors are emptied | None voted. With the true disks back, it went on once two had written `any`. |
| All are restored, two mirrors too, the third is stale, and the true one is dead | None voted, and none did when it returned beside the restored ones. |
| Old data folders, with the keys of today or of that time, beside true mirrors | went on |
| Snapshots from before a handover, and emptied mirrors | None voted. With the true mirrors it went on, but for the member that had lost its renewed key. |

The first row ran again at the end, with only the stores emptied, and ended the same. The weakened poll still forks, and the flaws `guard-*`, `guests-*` and `old-*` are all found.
`TestARelayTakesNoForgedPastFromItsQuickestUpstream` failed once, with the true round where it wants a refusal. In a loop it did so 2 times in 150 with guests, and 5 times in 150 before them. The cause was not found.

[WA1](bugs/WA1-restarted-relay-is-an-emptied-mirror.md) is a known issue again. `setup` refuses only relays that are up, and never sees a list that is already in use.

## What is left
Nothing was run at 120 members then. The promise check has since been given the guard, and [its results](results/promises.md#the-promise-check) cover both sizes.

## What an operator sees
A host that many operators share could restore too many old disks at once. So **`restore-from` must name mirrors, and only ones that would not be restored with your member.**
After each start the member votes as soon as 81 members that vote show no newer block, or after 20 s if 40 do. It needs its mirrors only if fewer are left, as after a power cut, or to join a handover's vote that is under way.
While it votes, it lists the mirrors that keep up with it as its *guests*, each with the ID of its store. It later needs the newest block of every guest, from the same store, and gives its other mirrors 20 s.
A mirror that died two blocks earlier is no guest, and nor is a relay. A store that is emptied, copied or moved to another disk gets a new ID, which voting members take up within a block.
Name your own mirror and two other operators', each by its own address and not by a load balancer's. Do not all name the same one, since a dead guest holds up whoever lists it. Let proxies pass on `Tallyglass-Store`. A member with no mirror starts only with `risk-old-disks = true`.

| file | if it is lost | if an old copy is restored |
| --- | --- | --- |
| `keys/pending`, with the coming rounds and the block that is being voted on | The member copies them from the data folder, or fetches them. | No harm. |
| `keys/guests` | Until it has voted, the member waits for all its mirrors, and refuses a store that is newer than its newest block. | It waits for the guests of that time, or for its peers. |
| the rest of `keys` | The member asks its peers again. A leaver may go before they have its last round. | No harm. A leaver may stay for 64 rounds more. |
| `peers.json`, and `keys/addresses` and its copy `addresses.2` with those that the member has learned | Ask another operator for the output of `tallyglass peers`. | The member learns the rest again, if 40 are still right. |
