# AT4: Reads that waited for a silent mirror held up all others in TypeScript

**State:** fixed. **Found by:** a tester. **Test:** `two gets of an overdue round do not hold up a read of the past`, `200 calls of latest do not hold up a read of the past`, `200 look-ups of a draw do not hold up a read of the past`, `200 gets of an overdue round do not hold up a read of the past`, `200 gets of an overdue round all end, and take few connections to a silent server`

**How it showed.** After two look-ups of a pending draw, `get(1)` took 5 s beside a silent mirror, and 30 s beside one that dripped its lineage. On 023d439 both took 1 s. After 200 look-ups it took 20 s.

**The cause.** Since [N2](N2-pending-on-one-word.md), a read that is denied waits until every server has answered. It kept its place meanwhile, in a line that all servers shared.

**A first fix** gave look-ups and calls of `latest` lines of their own. Gets of an overdue round still shared one with those of the past, and 200 of them held up `get(1)` for 12 s.

**The fix.** Each server has its own line, as [R10](R10-slow-reads-in-typescript.md) describes, so a request to a silent one holds no place at another. When a request runs out of time,
the reads that wait in that line, and are over 2 s old, count the server as silent too.

**The cost.** A denial can take 7 s beside a silent server, where a single one takes 5 s. A read of the past can take 2 s, if the silent server won the read before it.

**Run.** The last two tests fail on cf67b38, and the others failed before the first fix. In the tester's scripts, on real processes, `get(1)` took 2.3 s after 200 gets of an overdue round, 0.4 s in the control,
and 0.1 to 2.4 s after look-ups.
