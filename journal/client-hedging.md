# How the clients live with bad servers

Clients now wait for rounds on [two streams](following.md), and [the rules for reads](go-driver.md) have changed too. What it says of refusals and of the current round still holds.

**Problem.** A server can be dead, slow, stale or lying. Verification catches a forged answer, but not a true
old one, and not silence. Bad servers must cost less than a second.

**Whom to ask.** The costs are calculated, for k silent servers ahead of a good one.

| option | delay | requests in health |
| --- | --- | --- |
| one after another, with a 5 s timeout | 5k s | 1 |
| all at once | none | one for each server |
| one more every 250 ms | 250k ms: a second at k = 4 | 1 |
| waves of 1, 1, 2 and all the rest, 250 ms apart | at most 750 ms | 1 |

We chose the waves. Asking all at once would multiply the load of 40,000 clients. The server that answered
goes first next time, so a fault is paid for once. Measured on a devnet, with one of two mirrors frozen under a
watch: one round came 260 ms after its due time, and the others 19 to 45 ms. The tests put six bad servers
of each of 13 kinds ahead of a good one, on a fake clock.

The waves are now only for a new client. They are not enough when a busy mirror dies, since all its clients then need a TLS handshake at once. So a running client
keeps [a spare connection](spare-connection.md), asks there sooner, and asks the others later. The TypeScript client follows the same rules.
Both also [ask less when all servers are slow](overload.md).

**A refusal is not an answer.** If the first "not yet" were believed, a quick liar would beat a slow honest
server. If none were, a silent server would hold up every question about the future. So the client gives up
early, at 900 ms, only when its own clock agrees with the refusal.

**What is current.** `Latest` takes at once a round that the clock calls current, allowing 250 ms. Otherwise
it asks the others and keeps the newest. Once the next round is 3 s overdue, it returns an error that holds the
old round. It reads the clock again at the end, or a server could age an answer by holding it back. A server
can still pick between the last two or three rounds, so `Latest` is for display, and draws never use it.

**Held requests, not the event stream.** A watch asks for each round by number, with `?wait=`. That is one
small request a period. There is nothing to resume, a gap cannot occur, and the same hedging applies. We did
not build a client of the event stream, but did try [holding each request at two mirrors](spare-connection.md). A watch that is far behind takes 64 rounds at a time, but only just
after a round has arrived. Otherwise every client would ask for ranges all through a halt.

**Speed** in version 1, measured at n = 120 on one core of a busy machine, over loopback to the real server
(`go test ./client -run - -bench At120 -cpu 1`):

| call | ms | target |
| --- | --- | --- |
| a round, its epoch known | 1.0 to 1.3 | 2 |
| a transcript | 62 to 66 | 200 |
| an epoch's shares | 480 to 500 | |
| `Dial`, which checks 120 members' keys | 310 to 320 | |

`Dial` takes longer than a hedge, so a second server is usually asked. Identical bodies are checked once.

**What the tests missed.** We removed or bent 15 checks in `client` and `draw`, one at a time. Three went
unnoticed: a true transcript of the wrong round, a shuffle past its 64th step, and a receipt with a second one
after it. Each now has a test.
