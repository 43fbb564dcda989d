# Three hundred members, and a thousand

Pieces, cheaper votes and a shorter lookahead were each measured alone, and mostly at 120 members or in simulation. This entry measures them together, on real processes.

## The questions for many machines
Three hundred members fit on one machine of 32 cores, so they run there. A thousand do not: they hold two million sockets and well over 128 GiB.
And on one machine TCP loses nothing, since the laboratory's uplink slows its senders and has no downlink at all. So two questions are left for many machines.

1. Do 1,000 real members, of which 333 attack, keep every gap under 5 s on 100 Mbit/s?
2. What do TCP's losses do when hundreds of members send to one at once?

[Packets ran out before cores did](several-machines.md#a-crowded-network-stays-crowded) at 512 members, so we take many small machines: about 250 of two cores, with four members on each.
Eleven honest members get such a machine to themselves, behind a real queue that drops packets. While a third withhold their shares every honest member is needed, so those eleven can hold up every round.

A third question came from the first run on 32 cores, where 300 members with 99 attackers starved: do they keep every gap under 4 s when they have the cores?
