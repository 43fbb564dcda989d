# CO3: With f members moved, f dead ones halt a committee of 3f + 1

**State:** open. **Found by:** a tester. **Test:** `TestAQuorumConfirmsThoughAThirdHaveMoved`

**How it shows.** Of ten real members, three moved, and three others were later killed. The beacon halted with a quorum up and linked, in 3 runs of 3 (P20, P24, P61).
It applies to 4, 7, 10 or 100 members, and not to 120. The case with a restart was known as KB17. New addresses in `peers.json` end the halt.

**Cause.** A hearing leaves f learned addresses out, since thieves of f keys may have moved those seats. The rest of a quorum is only 2f here, so it counts for f, and f + 1 are needed. A mover's link is new too, so an agreed block needs that hearing.

**What was weighed.** Nothing was built.

| option | verdict |
| --- | --- |
| Leave out f − 1 | It was [tried before](../attacking-pieces-and-sorters.md), and let the thieves of two committees add up. |
| Count a moved peer in full if it answers over an old link, as the tester suggested | By reading, that does the same to a frozen member, whose old links may lead to thieves of keys that were then in office. |
| Make movers' links old in good times | It should spare a running member the hearing, but not one that restarts or renews. It is left to try. |
| Let the operator key sign a move, which would then count as listed | It is left to try. `lab/sim` needs moves first. |
