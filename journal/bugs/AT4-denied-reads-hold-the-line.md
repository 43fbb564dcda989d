# AT4: Reads that waited for a silent mirror held up all others in TypeScript

**State:** fixed in part. **Found by:** a tester. **Test:** `two gets of an overdue round do not hold up a read of the past`, `200 calls of latest do not hold up a read of the past`, `200 look-ups of a draw do not hold up a read of the past`, and, expected to fail, `200 gets of an overdue round do not hold up a read of the past`

**How it showed.** After two look-ups of a pending draw, `get(1)` took 5 s beside a silent mirror, and 30 s beside one that dripped its lineage. On 023d439 both took 1 s. After 200 look-ups it took 20 s.

**The cause.** Since [N2](N2-pending-on-one-word.md), a look-up keeps its place until every server has answered. The line gained places only when a read came or ended, and never more than 64.

**The fix.** The line also gains places by a timer. Look-ups have a line of their own, and so have calls of `latest`.

**The cost.** A client that makes all three kinds of call at once can hold three times as many connections to a mirror.

The first three tests fail without the fix. In the tester's script, on real processes, the read now takes 0.1 s.

**What is left.** Gets of an overdue round share a line with those of the past. In a halt, with one mirror of two paused, 200 of them at once held up `get(1)` for 12 s.
No answer is wrong. To free their places would let one silent mirror take any number of sockets, so the cure is to bound the requests at each server.

A second tester played the scene of the look-ups again, and each read took under 0.2 s.
