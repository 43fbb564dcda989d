# Attacking the changes of members and keys

**The problem.** Renewals, motions and the speed work before them had been tested by sampling faults. That finds what goes wrong by chance, and
misses what an attacker would plan. So a reviewer who had written none of the code read it as 39 colluders would, with thieves and strangers to help them.
Each attack below was first written as a test, which failed.

Most of them have one root. A renewal needs nobody's consent, so **colluders decide when there is a handover**, up to 156 times a term. Whatever a
handover resets, multiplies or leaves behind is theirs to use.

## What worked

### Records that were lost long ago halted the chain for good
A rebuilt signing record was provisional until q *others* had answered its poll. With f colluders there are only q − 1 honest others, so by ignoring polls
the colluders kept every rebuilt record provisional. Its member voted and looked well. The colluders could wait until three members had each lost a disk, years apart
if need be, and then renew. All three records ended at that handover, 78 honest ones were too few to rebuild any, and agreement stopped until operators resumed it by hand.

The rule is now q − 1. That is as safe, because the asker is itself one of the at most q − 1 who can still act in a retired committee. The model agrees, and still
finds a fork with 2f + 1. The test is `TestRecordsThatWereLostInWavesOutlastAColludersHandover`.

### Thefts added up through planned renewals
A yearly renewal is signed up to 90 days ahead, and its keys wait on the server. A thief takes those with the present ones. The operator renews at once and
counts as honest again, but the planned renewal had the higher version, and anybody could hand it in when its term began. The runbook said to outrank it, and that
the stolen keys would then last only one block. That was wrong. One colluding maker can bring back 39 seats in one block, stolen at 39 different times.
The next committee then has up to 78 colluders, which is enough to fork, and it need never make the block that would put things right.

| option | verdict |
| --- | --- |
| Members refuse a block whose renewal they know to be outranked. | A block would be valid for some members and not for others, and colluders could use that against honest makers. |
| Drop planned renewals. | Every yearly renewal would cost readers a handover of its own. |
| Sign for the exact seat that is replaced. | Colluders could spoil the urgent renewal by putting an earlier one in first, and the operator would have to sign again. |
| **Sign for the seat as it was before the renewal's term.** | Any renewal ends those planned for later terms, and within a term the higher level still wins. No byte is added. |

The test is `TestARenewalEndsThoseThatWerePlannedBeforeIt`.

### A colluder could lure a server out of its seat
A server took the first of its key sets that had a seat. Keys that never got one stay on it, and may be stolen. A colluder renewed *its own* seat
with such a link key. After its next renewal, the victim's server sat in the colluder's seat and left its own empty, which made a 40th faulty seat.
With four members, that halted the chain. A renewal's keys now carry their seat's name, in the seed's own file so that backups keep it
(`TestAColluderCannotLureAMemberIntoItsOwnSeat`).

### Renewing multiplied the colluders' bandwidth
Budgets belonged to a pair of link keys, and old links last for as long as their committees have rounds. So 39 colluders that renew in successive blocks
hold up to five budgets each. In the test, a third of the members with three links each took 94% of a capped link. A seat's links now share one budget equally,
and they stay under a third (`TestColludersGainNoBudgetByRenewing`). One common bucket would have let a thief of old keys starve the new ones.

### Colluders with two links counted twice
A member says that it is behind while more than f peers claim a newer block. Peers were counted by link, so one renewal let colluders make every honest member say so.
The status would show no margin, and `submit` would refuse the motion to remove them. Only the newest committee's links count now (`TestColludersWithOldAndNewKeysCountOnce`).

### A leaver could be cut off before it might erase its keys
Erasing waits for a block whose cue is past the old keys' last round. The others closed a leaver's links once they had that same block and 192 more rounds. If blocks
are long, or colluders make that one slow, the rounds have passed already. The links then closed at the very moment of the block, and the leaver kept its keys for ever.
We saw that on whole members with blocks of 320 rounds. Links now last one block more (`TestALeaversLinksOutlastTheBlockThatLetsItEraseItsKeys`).

### Memory grew with every handover
Each committee's tables take 0.7 MB, and were kept for good. By calculation, colluders could add 110 MB a term. A chain now keeps those of the genesis and of
16 others (`TestTheTablesOfOldCommitteesAreLetGo`). About 100 KB of keys still stay for each committee.

### A receipt of 5 GB was read into memory
An edit that was meant to make room for the lineage at a receipt's end had hit the wrong number, and turned the bound of 512 MiB into 5,116 (`TestAHugeReceiptIsNotDecoded`).

## What failed

These were argued from the code, and have no new test unless one is named.

- **A certified block whose handover is refused,** which would stop every member for good. The rules for a block's changes imply those for its handover, since a key belongs to one name and none is accepted twice.
- **Requests that are valid alone and invalid together,** which would stop an honest maker. It tests the whole set as it adds each.
- **Crowding out an honest renewal.** A colluder's request keeps its place in the queue when its level rises, but there are only four levels. So the wait is four blocks at most.
- **Spoiling a motion** by trimming its approvals, or by renewing an operator key that had approved. A trimmed motion is valid for the height, and its owner sends the whole one again at the next.
- **Keeping out a member's calls** with costly requests. A stranger can slow them to about one success in 15 calls, by calculation, and they are repeated every second.
- **An early value** across a handover, through an opening that is passed on, or from a member that is told to skip ahead. Each of these needs a proof that the round is out.
- **Chosen points against the cheaper arithmetic.** Points of order 3, the identity, and equal or opposite points all take the sums' slow path. An interpolated secret is always checked against V, subgroup included.
- **A forged lineage from fewer than q keys of one committee.** Every reader checks a handover against the one committee that it names.
- **Turning a mirror to a fork** that was signed with all of a retired committee's keys. One that knows the true handover keeps to it, and says so (`TestAMirrorKeepsToItsLineageWhenAnUpstreamHasAnother`).
  One with an empty disk keeps whichever it hears first.
- **A process that is killed before the store's second sync, and a power cut later.** The next start syncs those files before it can replace a redo file.

## What is left

- Colluders can add 156 handovers a term, or about 3,100 in five years. New readers and offline receipts must go through them all. Removing those members by a motion is the only remedy,
  and a draft, which holds the lineage, now has [room for over 70 years of them](bugs/J6-draft-too-long.md).
- A motion that q operators sign can still ruin the timing, or remove enough honest members that the colluders are over a third. `sign` marks the first as unsafe, and nothing can tell the second.
- CometBFT names a voter by 160 bits of a hash of its key, and panics if two have one name. Two colluders would need about 2^80 steps to find such keys.
- Within one term, a higher level that was signed before a theft can still replace the keys that came after it. `submit` warns of that, and `renew --level` outranks it.

## What stops each attack
The operator key alone signs a renewal of its member's keys, and a motion needs 81 operator keys. A seat may renew four times in a term of 90 days, and each renewal names its seat.

| if a cheat could | it would get | but |
| --- | --- | --- |
| change a seat with stolen node keys | the seat for good | Node keys can sign no change, so their thief is out at the next renewal. |
| change a seat with a stolen operator key | that seat | It does get it, in public, and counts as a colluder. A motion takes the seat back. |
| play an old renewal or motion again | stolen keys back in force | A renewal's version must rise, and it lasts one term. Motions are numbered and expire. No key is ever accepted twice. |
| steal the keys of a renewal that is planned for the next term, and hand that in later | seats that their operators had already won back, all in one committee | A planned renewal is signed for the seat as it then is, so any renewal before its term ends it. |
| claim a key that another member is about to use | a way to block that renewal | Every key proves possession, for one chain, name and version. |
| have many seats take keys that do not work | a halt | The members whose node keys stay must be a quorum of the new committee. |
| hand in a signed motion at a time when too few of the members that it keeps or adds are up | a halt that no block can mend | Members neither make nor vouch for a block with it until they reach enough. A newcomer counts only if it has just signed that member's challenge, with the key that the motion names. |
| show a reader a committee of its own | any value | A reader accepts a committee only from a quorum of the one before, and never on an operator key. |
| certify a later round with a retired committee's keys | any value | That takes 81 keys of *one* committee, and fails with every reader that knows of the handover. |
