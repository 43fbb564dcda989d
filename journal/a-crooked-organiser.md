# A crooked organiser

A model that wrote none of the tickets' code read it, and played against it. It could not get two results for a ticket, choose among results, or hide a loser unseen. It found no wrong answer.

## What was missing

The vectors try some sixty tricks, on a made-up chain and with the libraries alone. The scenarios of draws have colluders and crashes, but only single plans.
[The earlier review](attacking-tickets-and-leases.md) ran real processes, with an office that crashed but did not cheat, and not in CI or at 120 members.
And the colluders' second claims had random roots, which no receipt fits. So a checker that counted one would never have shown a ticket drawn twice.

## The scenario

    bin/tallylab chaos --bin bin/tallyglass crooked-tickets    # add --members 120 for the full size

Of the f colluders, half press second claims, and half also censor and forge. Their rival for a batch now has the same root and counts one part more. Every receipt fits that, and would get another result.
The organiser plays each trick twice. The first time is just before f + 1 honest members crash in the middle of a block. The second is during that halt, in which all mirrors crash too.

| trick | what the buyer is told |
| --- | --- |
| Three trees hold the ticket, and each goes to another mirror. | One receipt is drawn. The others are withheld, and owed that same result. |
| The batch is sent only once the ticket's round is out. | It has a later round. |
| The tree ends before the ticket. | It is withheld and signed. |
| The batch is never sent. | It is pending, and the command fails. |
| A series is sent only once a game's round is out. | Not to buy that game, which ends void. An open game is drawn. |
| A drawn ticket is sold again, as it is or with a later closing second. | Not to buy it. |

Each buyer of a registered ID is then shown every receipt, another position's, and none. It checks them at honest mirrors, at one that swaps the claim for a rival, at one that keeps an old stamp,
and with a true and a false bundle. It is also shown six doctored files. The library is asked all of this, and the command about two files at each source.

## The judge, and its control

`lab/scripts/weakened-tickets.sh` builds the checkers with three flaws, and needs all three verdicts from one run. It got them.

| verdict | is given if | the flaw |
| --- | --- | --- |
| two results | any two answers for a code differ in what is drawn or owed | A stamp's claim is not held to its leaf. |
| a chosen result | a result's round was out at the sale, or precedes its claim's block; or a drawn ticket is bought | A late claim keeps its ticket's first round. |
| a hidden result | a bought ticket is void, or is withheld without its result or its signature; or the command succeeds with nothing proved | A withheld ticket is owed nothing. |

## The runs

Both passed, with the first seed. In each, buyers took 10 offers and refused 14. A checker gives no answer to a false file or stamp, or while the mirrors are down.

| members; colluders | cores | took | drawn | withheld | void | pending | no answer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7; 2 | 2 | 83 s | 48 | 162 | 30 | 14 | 180 |
| 120; 39 | 10 | 118 s | 56 | 154 | 30 | 14 | 180 |

**The very first trial did not finish.** By a slip it ran on a default beacon of 7 members, on two cores that builds and tests shared. It recovered from the crash, but height 7 was still undecided after 78 s, when the trial's time ran out.
Sealed rounds were late then too, which points to starved cores, but their load was not recorded. One replay with those settings passed in 108 s. The cause is not proved.

## Limits

These come from reading.

- An organiser can abandon a batch, but only before anybody can know a result. Its tickets are pending for 256 blocks before they are withheld, and only the vectors go that far.
- A buyer can accept a ticket that binds a list without having that list. If the organiser then keeps it back, the checkers ask for the list, and cannot say what is owed.
- The scenario does not ask the TypeScript checker or the page. They share the vectors.
