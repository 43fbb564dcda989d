# Z2: A stranger who filled a good mirror delayed its clients after a halt

**State:** fixed. **Found by:** a tester. **Test:** `TestANetworkThatTakesEveryPlaceCostsNoOtherItsFurtherStreams`, `TestAFullMirrorsRoundComesSoonAfterAHalt`

**How it showed.** One address kept opening streams at the one good mirror of eight, and the other seven held rounds back in a halt. Afterwards, 11 of 12 real clients
had their next round 5.5 to 6 s after the good mirror (P32, P42, P50). A stranger in 100 networks did the same. Without one, the same mirrors cost under 5 s.

**Cause.** Since [G8](G8-two-streams.md), any newcomer took a further stream's place, even one whose network held nearly all places. A client that had been cut twice then dialled only every 16 s.
It asked as a second for two heartbeats, became a further stream again, and was cut again.

**The fix** has two parts. While one network holds over a quarter of a mirror's places, other networks keep their further streams, and places are shared by network as before.
That is no help against many networks. So once no round has come for 4.6 s, a client asks a mirror that has been full as a second until one comes.

**The cost.** An honest network with over a quarter of a full mirror's places loses them before others lose their further streams. `follow.json` has changed.
A mirror that cuts even those second streams is still dialled only every 16 s. Without that rule, a halt on crowded mirrors cost a simulated client 130 handshakes. It now costs 94, and cost 101 before.

**Run.** Both tests failed, the second with 8.6 s, and pass. On real programs, the stranger in 100 networks then cost at most 1.9 s in the same halt, and 2.5 s in a longer one.
When three runs of that longer halt shared three cores, six TypeScript clients in one process took up to 7 s with a stranger, and 4.3 s without one.
