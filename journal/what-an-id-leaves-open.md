# What an ID leaves open

A draw's ID fixes its terms and not its list, so every check that stops at the ID can be shown two lists. We made each such check go through
the claim that the chain holds, and allowed a file of bets only as plain lines. The cost is that a proof of entry needs a mirror, or the plan's hash, to be checked by an ID.

These choices came from reading each step as a cheating organiser would. None was measured, and each attack has a vector in `docs/vectors/registry.json`.

## Proofs of entry

The obvious check compares the ID of the proof's plan with the ticket's. An organiser passes it by making one plan for each complaining entrant, all with that ID, and registering yet another.

| option | for | against |
| --- | --- | --- |
| Put the stamp, the genesis and the lineage in each proof. | It is checked offline. | The genesis of 120 members is about a hundred times the proof's size, and proofs are sent to every entrant. |
| **Look the ID up, and trust the hash of its claim.** | No format changes. | It needs a mirror once. After that the hash serves offline. |

The Go package refuses a proof if it is given only an ID, so that a program cannot make the mistake.

## Bets

A proof covers a name and a weight. In a table, the numbers of a bet could stand in another column, which the root binds and no proof shows. A winner's proof
would then hold whatever numbers the organiser said. Requiring every column to be part of the name fails for six numbers and a ticket, since a name has at most four
columns, and joining them with spaces is ambiguous. So a file of bets is text, and a bet is its whole line.

An ID does not say whether bets will be bound, since that is part of the list. Every checker therefore says how many are, or that none are.

## Look-ups

A claim costs nothing, and can ask for a shuffle of a hundred million, which would take 800 MB. Every method gives its first results first, so a look-up stops at 1,000. A
bracket's matches do not, since the first match needs the last rank, so a look-up gives its ranks instead.

## Running `draw commit` twice

With a default closing time, a second run a minute later would make a second ID. So the plan is written before it is sent, and a second run takes the closing
time from it. For the same reason `--in` counts from the closing time and not from now, which also lets `draw id` take it.

## What remains

A sample with extensions has one valid receipt for each size that its plan allows. The shorter ones are the start of the longer, and the checker says that the choice could be made after the round.
