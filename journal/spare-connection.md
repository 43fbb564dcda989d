# When a mirror falls silent: a spare connection, or two requests

Both designs have been replaced by [two streams](following.md). Their code, and `experiments/twomirrors`, are at commit bcfa001.

**Problem.** When a mirror's machine dies, it sends no reset. Its clients noticed after 250 ms, and then all opened connections to the
next mirror at once. The slowest waited 2 to 4 s, even without TLS. The target is 500 ms over TLS, with no failed read.

**Two designs.** Both avoid a handshake at the moment of the failure.

- *Two requests.* The client waits for every round at two mirrors, and takes the first answer. It is in `experiments/twomirrors`.
- *A spare.* The client waits at one mirror, the *primary*. It keeps an idle connection to a second, the *spare*, which it picks at
  random and checks every half minute. It asks there when a round is 50 ms later than usual.

**Measured** with `lab/scripts/failover.sh drop`, which runs real Go clients against four mirrors over TLS, and makes the busiest one's packets
vanish. Clients and mirrors shared two cores of a busy machine. Times are in ms, for each run.

| | a spare | two requests |
| --- | --- | --- |
| 300 clients: the slowest delivery | 144 | 88 |
| 2,000 clients: the slowest delivery | 376, 245, 290 | 658, 565, 471 |
| 2,000 clients: the mirrors' CPU in 10 healthy seconds | 1,900, 1,880, 2,180 | 3,390, 2,880, 3,060 |
| failed reads | 0 | 0 |

Two requests win when the machines are idle. But they double the writes at every due time, which is when mirrors are busiest, to save
50 ms once. So we chose the spare. With 40,000 clients and ten mirrors on separate machines, its slowest delivery took 283 ms, and none of
119,753 reads failed. Six TypeScript watchers whose mirror froze were at most 114 ms late (by a script of that time). Node closes an idle
connection after 4 s unless the server asks otherwise, so mirrors send `Keep-Alive: timeout=60`.

## The stampede

That met the target, but other faults showed a worse flaw. With the 40,000 clients, one round that came 1.5 s late made the next eleven
4 to 20 s late. Cutting every connection at once did much the same. Each client followed [its waves](client-hedging.md), and after 750 ms
had dialled all ten mirrors. Those 400,000 handshakes made the next round late, and so it went on.

**Two wrong guesses.** First we blamed cancelled requests, since cancelling one closes its connection. Then we blamed reads that pile up
and each dial for themselves. Both are real, and are mended: a request that lost may finish, and only one at a time opens a connection to
a server. But with both mends, 2,000 clients on two cores collapsed as before. Neither limits how many *servers* a client dials.

**The rule now.** A late beacon looks the same at every server, so asking more of them cannot help. A client that has had a round
asks its primary and its spare. If both are silent or say "not yet", it asks a third after 500 to 900 ms, and then one more every 1 to 3 s.
All its calls share that pace. A server that refuses the connection, lies or reports an error is still replaced at once.
The TypeScript client follows this rule once it has waited for a round.

**How far it is shown.** On two cores, with this rule, a silent mirror cost 2,000 clients at most 234, 290 and 287 ms in three runs, and
no read failed. Before the rule, two such runs on cores that other work also used took 618 ms and 4.8 s, and the second lost 51 reads.
When 800 clients had every connection cut, the slowest was 135 ms late. **But 2,000 still did not recover from that cut** within the run: 2,791 of 21,879 reads
failed, against about 10,000 before. [The next entry](overload.md) says why, and what mended it.

**The price.** A running client whose first three servers all stall now pays 1 to 3 s for each further one, where it paid 750 ms for any
number. A new client keeps the fast waves, since it has no reason to believe in any server. So a crowd that *starts* in the same
second can still dial every mirror.
