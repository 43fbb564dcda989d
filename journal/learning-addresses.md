# Members learn each other's addresses

## The problem

In a newcomer's trial, adding a member took an edit of every `peers.json`, and so did a move. With 120 operators some never make it.
Since [hearings](one-hearing.md) call the list, a stale one is also a slow way to a halt: a member that restarts needs 40 of its lines to be right.

## Why signed records are not enough

The obvious design is that each member signs its address, and the newest record wins. That would undo the hearings. A call in a hearing is not authenticated, on purpose:
the sleeper cannot know which keys are in office, and the address is the one thing that a thief of retired keys lacks. With 81 retired keys, the thief would sign 81 moves to its own machines, and then answer the hearing itself.

| option | why not |
| --- | --- |
| Addresses in the lineage | It changes a stored format, lengthens what every reader checks, and nobody could move in a halt. |
| Records signed by the operator key | A move would need the offline machine, and leavers' operator keys retire too. |
| Records for links only, and hearings by `peers.json` | It is safe, but the file still decays, until a restart waits for an edit. |
| Taking the address from which a peer dials | It has no port, and is wrong behind NAT. |
| **A record is an offer, and a hearing admits it** | It was chosen. |

So the list changes only by the word of f + 1 machines that are on it already, given after the record arrived. That is the argument for old links, kept on disk.
The count is the one for erasing keys. Our first draft used a hearing's own verdict. But in committees of four, five and seven that may rest on the clock and on f machines, and a frozen member would have kept a thief's list for good.

## What each attacker can do

| attack | what stops it |
| --- | --- |
| Signing for another's name | The key must be that seat's in the newest committee. |
| Replaying an old record to a member that has lost its file, from the old address, with calls passed on to the new one | The owner signs a fresh nonce together with the address that it claims now. A plain challenge would have passed. |
| Aiming members at a stranger | An address is dialled only after it has answered with the key, and is not passed on before. Each key gets 8 probes, then one in 5 minutes. So 39 colluders get 11 connections a second out of 81 members, where dialling at once would give 1,600 (calculated). |
| Moving all the time | One hearing serves all offers, with 8 at first and then one a minute. |
| Filling the disk | There is one record for each name, of under 1 KB. |
| Piling up seats on the list over the years | A record lapses 20 minutes after its key has retired. That takes a hearing too, or a forged handover would remove those who could expose it. |
| Signing with a stolen key that is still in office | The thief is one of the 39. Peers show the owner its own record, so it logs the theft and outranks it. Against the highest serial, only the renewal helps. |

Lapsing at the handover itself was our first guess. A member that had slept through a year's renewals would then lose all that it had learned, before it could confirm anything new.

## Smaller choices

- A member of the genesis that has no `address` says nothing. So a network with private addresses in its files behaves as before. A later edit of a line overrules what was learned for that name.
- Listed leavers stay on the list, as before. For erasing keys, learned newcomers are not counted on top of them, or a small committee would need more witnesses than it has members.
- Mirrors learn nothing. Their first upstream is what they trust against retired keys, and most of the others are mirrors, which have no key to sign with. They go on while any upstream lives.

## Measured

Once, with 13 members as processes on two cores: all knew a newcomer's address within a second of the first. After three had moved at once, all knew all after 12 s, which is mostly the wait until those three ask for each other.

## What is left

- A thief of a key in office now gets that seat's say in hearings, which used to need the machine. That let the thieves of two committees add up, so hearings now [leave f learned addresses out](attacking-pieces-and-sorters.md).
- Whoever fools one hearing, which takes 40 of the list, now keeps that member. Before, 40 honest answers could still end it later.
- A colluder can prove a host name and then point it at a stranger, as it can with a name in `peers.json`.
- With fewer than f + 1 others in reach at known addresses, nothing is learned. At four members, one that is down thus holds up a move until it is back.
- The simulation and the fault scenarios run without the records, so they still test stale lists. Nothing was played at 120 members.

## Rule H14 in full
- **H14. Addresses.** A member signs Hash("address", chain ‖ link key ‖ nonce ‖ serial ‖ name ‖ 0x00 ‖ address) with its link key, and a nonce of zeros, and sends that over each new link. Of one key's addresses, the one with the highest serial counts.
  - Another member calls that address, and has the owner sign a fresh nonce for it. Each key gets 8 such calls, and then one in 5 minutes.
  - It *adopts* the address into its list of peers once a later hearing has shown the key in office, by the count for erasing (`member.Services.inOffice`). A return to the listed address needs no hearing.
  - A changed line of the list overrules an adopted address. If the seat has never answered at that line, and for 30 s answers at the overruled address, that is adopted again (`addresses.Service.tryEdits`).
  - Only adopted addresses are passed on, to peers that ask because they lack that link. One lapses, by such a hearing, 20 minutes after its key has retired.
  - A thief of f keys can move f seats. So a hearing counts only those adopted addresses that the keys of one committee have signed for, and leaves f of them out (`addresses.Book.Weigh`).
