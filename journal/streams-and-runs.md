# Two kinds of stream, and readers who never pause

One stranger who sent requests without waiting for the answers made a mirror's rounds seconds late, and a stream could neither end, nor show that its server was alive, nor let others go first.
A connection now gets one answer at each turn, so such readers gain nothing, and a stream has a count, a heartbeat and a role.
The price is that a flood of requests can keep every core busy between broadcasts, as any flood of reads can, and a round then starts 10 to 25 ms later.

The first mend was a budget, which proved worse than the flaw. [Turns](#turns-replace-the-budget) replaced it. All figures are from `lab/scripts/floods.sh` and its forerunner, over TLS on loopback, on virtual machines of 8 cores. The mirror has 2,500 waiters for each of its cores. Times are in ms from the due time,
and the waiters verify nothing. A run has five rounds unless it says otherwise, so its p99 is that of its worst round. **The machines were noisy:** with no attack, one build's p99 ranged from 39 to 174.

## Readers who never pause: the budget, which is gone
A connection with more than eight requests in a row got a goroutine that never waited. It also never passed the gate at which other reads stop during a broadcast.
Go gives each such goroutine 10 ms in turn, so the broadcast stood behind all of them whenever it yielded.

We call those answers a *run*. Every answer of a run after the first now passes the gate. After each eight, the run pays for the time that they took, from a budget of a quarter of the cores.

- **The gate alone** would not be enough, we reasoned, since the mirror must also fetch, check and store the round before the gate shuts. We did not measure it alone.
- **A budget of requests** was the first sketch. It gave 77 to 98 in the second row below, on another machine. One request can cost a hundred times another, so the budget counts time.
- **A run ends** when the connection is idle or gets a broadcast, and not when a wait times out. A wait of 1 ms in every eighth request would otherwise avoid paying.
- **Stored rounds in a stream** count as a run's answers, or `from=1` would be the same attack.

| the stranger | cores | lag p99 before | first mend | first mend, with no attack |
| --- | --- | --- | --- | --- |
| 64 connections pipeline `/healthz` | 2 | 2,523, 2,449, 4,518 | 119, 58, 58 | 46, 57, 60 |
| one pipelines ranges of 100 rounds | 1 | 718, 770, 776 | 50, 42, 48 | 45, 51, 48 |
| 2,000 pipeline `/healthz` | 2 | 3,250, 4,866, 2,332 | 62, 51, 75 | 77, 50, 54 |
| 64 pipeline ranges | 2 | not run | 94, 92, 45 | 180, 99, 58 |
| 64 replay streams | 2 | not run | 189, 141, 69 | 180, 99, 58 |
| 64 send volleys of seven, `/healthz` | 2 | 84, 115, 108 | 113, 111, 83 | not run |
| 64 send volleys of seven ranges | 2 | 80, 96, 111 | 162, 64, 86 | not run |

The target was 1.5 times the lag with no attack. The medians of the first five rows meet it, and one run in the first row, at 119, does not.
Under the 2,000 connections no newcomer got an answer in the two runs before for which we read that figure. Now its p99 was 86 and 67.

### A wrong guess: that the writers should not yield
That first mend also had the broadcast's writers never yield, since that was where the time had gone. But with no attack, its p99 was worse than before in eight pairs of nine.
To see through the noise, we ran four builds at once, on a core each, changing places, for 15 rounds a run. These are the means of the runs' p50.

| the writers | first series, 12 runs each | second series, 8 runs each |
| --- | --- | --- |
| before any change | 26.8 (24 runs) | 30.3 |
| never yield | 28.9 | 32.1 |
| yield after every 256 writes | | 31.1 |
| **yield after every 64, as before** | 27.3 | 29.3 |

So not yielding costs about 7%, and we do not know why. Go's monitor thread interrupts a goroutine that has run for 10 ms, which may be the cause.
Once runs pay and stop at the gate, nobody busy is left to yield to, so **the yields stay.**

This is lag p99 with the yields, and the budget. It includes [the changes to admission](admission.md), and runs with and without the attack took turns.

| the stranger | cores | under attack | with no attack |
| --- | --- | --- | --- |
| 64 connections pipeline `/healthz` | 2 | 48, 60, 57 | 47, 54, 73 |
| one pipelines ranges | 1 | 47, 43, 46 | 77, 42, 45 |
| 2,000 pipeline `/healthz` | 2 | 81, 110, 46 | 55, 70, 80 |
| 64 pipeline ranges | 2 | 63, 57, 56 | 53, 53, 67 |

The medians meet the target, and the run at 110 is 1.6 times the one before it. On other machines, three runs gave 101, 76 and 47 for the first row, and 46, 116 and 42 for the second.
Replayed streams gave 71, 72 and 66. The yields made no difference that we could see under 12,000 replayed hellos: 251, 101 and 127 with them, and 257 and 88 without.

### Turns replace the budget
An independent attack showed that the budget was a debt which anybody could run up, and others had to pay. A test confirmed it: 900 strangers sent nine slow requests each and left,
and an honest client who pipelined then waited for over 20 s. Streams that replayed a few rounds waited in the same way, with no heartbeat. The wait did not end when a client hung up,
so dead connections kept their places. And time spent waiting for a slow client was charged as work. Each of these could have had a mend of its own, but the fault was to share anything.

There were two designs that share nothing.

- **Bound what one connection may pipeline,** by pausing it on a timer of its own. That stops 64 connections but not 2,000, and 2,000 can send ordinary reads just as fast. So a mirror must stand full cores anyway. We did not build it.
- **Give pipelining no advantage.** A connection gets one answer, and if it has more to do it goes to the back of the poller's line. It holds no goroutine meanwhile, and passes the same gate as any read. We chose this.

The line is the kernel's own: changing a socket's entry in an epoll set puts it behind the others that are ready. So there is no new queue, and no constant to choose. A socket with no room to write
is not ready, so a client that does not read gets no turn, and costs nothing until the time for a write runs out. A stream sends one stored round at each turn, by waiting for the next round even if that is stored already.

[The results](results/storms.md#one-stranger-against-one-mirror) have the figures. Lag under such floods is no better than it was with the budget, and under 2,000 connections a newcomer now takes 120 to 160 ms, where it took 70 to 90.

**Tried, and left out.** With every core busy, Go looks at the network only every 10 ms, and the new round waits for that. We had the first worker block briefly on an eventfd after each 256 answers, which makes Go look.
Under 1,000 pipelining connections the first waiter had a round after 18 and 12 ms on average, against 19 and 19, and the mirror answered a tenth fewer requests. That was not worth another mechanism.

### Networks take turns in a broadcast
The plan was a fixed number of first places, beyond which a first stream would be served as a second. No number is right. At the guide's 2,500 a core, a mirror that takes over a dead one's clients
would serve an eighth of its own 120 ms late, to save the others 3 ms. At twice that, a stranger doubles everybody's lag. So there are no such places, and the order of the writes is made fair instead.
A connection's *rank* is how many its network held when it came, in steps of 64, and lower ranks are written to first. That takes no lock and no sorting of connections at the due time.
Beside a stranger's 12,000 streams, 5,000 honest waiters had a lag of 22 to 35 ms at p50, where it had been 93 to 118.

Three things remain. Reads and second streams wait until the stranger's streams have been written too. A client in the stranger's /24 who comes after it is served last. And a stranger with 200 networks has 12,800 connections of the first rank.

## The stream
[The specification](../docs/SPEC.md#10-http) has the rules. These choices are not obvious from it.

- **Only a stream with a count is chunked.** An endless one still ends with its connection. A reader that parses by hand would not notice a last chunk, and would wait on a stream that had ended.
- **The last event and the end of the answer leave in one write,** from bytes that all streams share, because a write costs by the packet.
- **The opening line is `retry: 1000`, as before, and not a comment,** so that every comment is a heartbeat and a client can count events as the server does.
- **The seconds' 120 ms count from the end of the firsts' writes.** Counted from their start, the last first would lead by too little on a full mirror.
- **There is no second broadcaster.** A waiter's role is part of the key under which it waits, and the seconds' list is written by the same workers' loop, with sleeps and with the gate open.

Here a mirror on two cores has 5,000 first streams. A variant of the tool also made 10,000 reads a second.

| besides those | firsts, p50 | firsts, p99 | the spares, p99 | reads, p99 |
| --- | --- | --- | --- | --- |
| nothing | 37, 32, 23 | 116, 93, 49 | | 56, 43, 26 |
| 5,000 spares as seconds | 30, 28, 28 | 145, 121, 58 | 263, 258, 254 | 81, 46, 33 |
| 5,000 spares as firsts | 62, 59, 54 | 183, 215, 190 | 185, 217, 190 | 109, 136, 106 |

So spares as firsts double the usual lag, and as seconds leave it alone. No second had a round before 159 ms. That build's writers did not yield.
With the yields and without those reads, the firsts' p99 was 48, 40 and 43 alone, and 119, 44 and 47 beside 5,000 seconds, whose own was 239 to 241.

## What is left
- **Turns go by connection, and not by network.** Under a stranger's 2,000 busy connections each answer takes about 60 ms, and so does each stored round of a stream. Ranges avoid that.
- **A large answer that has begun does not stop for a broadcast.** Its queue bounds how many are rendered at once.
- **Each heartbeat has a timer and a goroutine of its own.** What a crowd's heartbeats cost when a round is half a second late has not been measured.
