# Attacking tickets, leases and tiles

A reviewer who wrote none of these read them and played against them. No attack gave a ticket two results, chose among results, or sold a known loser.

## What did not hold

Each has a test, and each was seen to fail before its fix.

| attack | what happened | fix |
| --- | --- | --- |
| 450 asks, forged from three unused addresses of the mirror's own subnet | Their answers waited for ARP in the one socket's buffer, and **all copies stopped**. A burst every 3 s would keep that up (calculated). | Answers without a cookie leave by a second socket, which never waits. Newcomers can still be kept from their cookies. |
| Real neighbours take leases and leave | The same | Open, as [LS1](bugs/LS1-neighbour-who-leaves.md) |
| One IPv6 /56 takes 65,536 leases, and fetches seals | Leases raised its budget without end: here to 324 Mbit/s, for a 37th of that in asks. | A budget grows ninefold at most, which leaves it 88 Mbit/s. |
| A ticket is sold with a false `result` in it | Both libraries accepted it. Afterwards its file was *invalid*, and showed neither what was owed nor the signature. | A buyer refuses it. |
| A ticket is signed with the neutral point as its key | Go accepted it and called it signed, though anybody can make that signature. TypeScript refused it. | Go wants a key of prime order too. |
| A ticket's file spells its code with a JSON escape | It parses, but `ticket find` said that the file lacked it, with the exit status of a void ticket. | The search knows both spellings. |
| A batch's ID is printed as a raffle's | `draw find` called it pending, and blamed the mirrors. | It says that the ID alone has no result. |

## What held

- **Real processes.** Two chains for draws had 7 members and 3 mirrors each. Two members colluded, as `draw-censors` in one and `second-claims` in the other.
  Three honest members were paused for five of the office's lives, which halted agreement. The office was killed 14 times in each run, at random moments.
  All 2,063 and 2,398 accepted tickets were drawn. An old copy of the folder left 399 and 488 of them withheld and signed, each owed the very result that it had drawn. TypeScript agreed on all.
  Beside them, all 7,676 and 7,779 draws of `tallylab draws` had their results, with a p99 of 74 s and 67 s, the halt included.
- **Go against TypeScript.** Of 10,517 tickets with one field changed, added or repeated, they parsed and accepted the same ones, but for one.
  Go parses a result with `"drums":[null]`, and refuses it only when it compares it.
- **The released checker** refuses a code as malformed. A plan and a receipt that it made on one of those chains passed the new `draw verify` and `draw find`.
- **A relay's UDP port.** A borrowed cookie was stale. Its own answers, and datagrams of 0, 129 and 65,507 bytes, got no answer. It outlived 200,000 odd fetches and 20 pauses.
  Under 176,000 asks a second, on three shared cores, copies came within 60 ms of their time and the slowest read took 19 ms.

The rest was only read, and no fault was found: lying mirrors against tickets, the batched checks of tiles in both languages, rounds built from a seal and a copy, and a relay's fetching of the past.
Nothing was played with 120 members.

## Limits that stay

- The released checker calls the ID inside a code void. No ticket prints that ID, but an organiser can work it out and show it.
- An undersold raffle that the release called void now has a result, as the changelog says. If its organiser drew again meanwhile, there are two, under two IDs.
- A code holds 160 bits of its leaf, so 2^80 hashes give two plans one code (calculated). Only one of them can be in the tree.
