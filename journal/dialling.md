# Dialling: names, addresses and forgotten connections

## The problem
Every test had reached its servers by `127.0.0.1`. A tester then gave them names, and broke name servers, addresses and NATs with `nft`, in a network of their own.
That showed eight bugs. The Go client, `upstream` and the members each had a `net.Dialer` with other limits, and Node had its defaults.

These are real processes and a devnet of four, before and after. Each row is one run of each.

| fault | before | after |
| --- | --- | --- |
| [DN1](bugs/DN1-clients-stall-while-dns-is-down.md): DNS is silent for 160 s. 24 Go clients watch three healthy mirrors. | All 24 missed rounds. The worst had 39 of 86. | All had 86. |
| DNS is silent for 80 s, and the mirror restarts after 40. Eight Go clients and two in Node watch. | None had a round after the restart. | None missed one. |
| [PR1](bugs/PR1-one-hung-name-stalls-node.md): one of eight names hangs, in Node. | A read failed, and later ones took 2.5 s. The program's own look-up took over 10 s. | None failed. Most took 0.8 s, and the slowest 1.5. Its own look-up took 1 ms. |
| [PR2](bugs/PR2-second-name-server-is-not-reached.md): the first name server is silent. | `get` and `audit` failed. | They and a mirror got through. |
| The same, for a new Node client. | It failed after 5 s. | It had a round after 2.7 s. |
| The same, while four members restart in turn. | Three were unhealthy for over 45 s, and agreement stopped. | Each was healthy within 6 s. |
| [PR3](bugs/PR3-second-address-is-never-tried.md): the first of two addresses is silent. | `get` failed, and a watch had no round in 30 s. | `get` worked, and the watch had 15. |
| [PR4](bugs/PR4-distant-mirror-with-ipv6.md): a mirror is 300 ms away, with an IPv6 address that has no route. | Node failed five times of five. | It never failed. |
| [PR9](bugs/PR9-read-on-a-forgotten-connection.md): a NAT forgets its connections. | One read of three failed. | None did. |
| [PR10](bugs/PR10-name-with-an-umlaut.md), [PR11](bugs/PR11-proxy-with-only-x25519.md): an umlaut; a proxy with only X25519. | `get` failed. | It worked. |

The 0.8 s of PR1 is a hearing's wait for any server that does not answer ([UC5](bugs/UC5-wait-is-late-beside-a-hung-mirror.md)), and was there before.

## The rules
`internal/sys/dial` and `js/src/node` have the same ones. The browser dials for itself.

1. **Every dial looks its name up, but a name has one look-up at a time, and no dial's end cancels it.** A resolver that needs 5 s to fail over thus gets there, and the next dial has the answer.
2. **That look-up has a head start of 2 s over the name's last addresses,** or of 300 ms if the one before failed or took longer. Only "no such host" erases those.
3. **An address has 300 ms, and as long as the last socket took to open, before the next is tried beside it.** A refusal starts the next at once. The families take turns, and one that has lost goes last. A name has at most 32.
4. **A read that has had no answer for 2.5 s on a kept connection is raced on a new one,** if the last answer there began within 1.25 s, and somebody still wants the read.

Only the clients need the fourth. Links between members and `upstream`'s connections have the kernel's probes, and their users try again.

What each gains by itself was seen by taking it out, on a fake clock. Without the first, a look-up of 5.01 s never ends. Without the third, a silent address uses a dial's whole time.
Without the fourth, reads on a forgotten connection fail. The second is what mends DN1. Each of 21 such changes to the code failed a test.

## The crowd
A dial to a name with one address opens one socket, as before. These are the SYNs of 40 Go watchers and four Node clients that watch and read, at three names of one relay, in three runs of each.

| | before | after |
| --- | --- | --- |
| the first 40 s, healthy | 205, 213, 188 | 194, 209, 200 |
| 22 s from a crash that lasts 2 s | 540, 539, 539 | 536, 533, 563 |

Every client had at least 30 rounds in each run. The 563 is 4% above the others, and we did not find out why. 40,000 clients were not run.
Two cases do cost more. The first dial to a name with several addresses, all over 300 ms away, opens a second socket, though it makes no second handshake. And a mirror whose answers go from
under 1.25 s to over 2.5 s gets one more handshake for each connection on which that happens. By then the read has gone to every other mirror too.

## The options
Those without a figure were only argued.

| question | option | verdict |
| --- | --- | --- |
| a silent address | Set `net.Dialer.Timeout`, which shares the time out. | It passes PR3's script. But every dial then waits 2.5 s for the dead address, and a hearing has 0.75 s. |
| the same, in Node | Raise `autoSelectFamilyAttemptTimeout`. | Node drops an attempt when it begins the next, so any value fails either distant mirrors or quick failover. |
| old addresses | Use them at once, and look up behind. | That saves a look-up's time, but the first dial after a planned move goes to the old machine. With the head start, a healthy run dials what it did before. |
| a dead name server | Raise the limits from 5 s to 15 s. | Every silent server would cost that. Instead the Go client stops its clock during a look-up, but only until any server has answered. After that a bad name is the likelier cause. `upstream` and the members kept their limits: a request for the genesis or the status has at least 15 s, and servers try again. |
| Node's two threads | Only `dns.Resolver`, which needs none. | It knows no hosts file and no search domains. |
| | Only one system look-up for each name. | Two bad names would still hold both threads. So a name that fails rests for five times as long as it took, and `dns.Resolver` stands in for it, and for a new name that waits 300 ms. |
| a forgotten connection | `TCP_USER_TIMEOUT` | It tells a dead path from a slow server exactly, and costs no dial. But Node lacks it, and so does Go outside Linux. |
| | Close it, and send the read again. | A server that takes 3 s would then fail reads that it answers now. |
| | Race after 250 ms, like a hedge. | A busy mirror would get a handshake from every client, which is what [the lines](go-client-lines.md) are there to prevent. |
| X25519 | Offer it only after a refusal. | That keeps P-256 for mirrors, at the price of a fallback to remember. Go ignores the order of `CurvePreferences`, so offering X25519 means using it. [By earlier figures](probing-one-machine.md#what-a-handshake-costs), a mirror pays 350 µs for 329, or 313 for 276 when it resumes. A proxy with only P-256 costs one more round trip. We took that. |

## Wrong guesses
- **"Connected clients need no DNS."** For 40 s they did not, and a first script passed on the old code until it restarted the mirror. With no restart, the first clients stuck after about 65 s.
- **"Aborting the loser of a race is free."** After an abort, undici dials again for nothing. The first draft in Node cost a slow mirror three connections. The rival now has a pool of its own, which is destroyed if it loses, and the cost is one.
- **"One dialler will delete three."** The three were a line each. What they lacked was rules, so the product grew by about 300 lines of Go and 230 of TypeScript.
  The checks of certificates in `client` and `upstream` remain two, since their tests demand different things of two issuers with one name.

## A second tester's findings
Long-lived clients in Go and Node, of `e9cccf82` and of this design, each read a transcript four times from one mirror while its name moved. Each cell is one run on real processes, the same in both languages unless it says otherwise.

| fault | `e9cccf82` | first design | now |
| --- | --- | --- | --- |
| The name moves, and look-ups take 0.5 s. The old address refuses. | 4 of 4 | 3 of 4 | 4 of 4 |
| The same, but a stranger there answers 404. | 4 of 4 | None, since the reads kept the stranger's connection alive. | 4 of 4 |
| The same, but it accepts and hangs. | 4 of 4 | 3 of 4. The first failed after 69 s in Go, and 5 s in Node. | 4 of 4 |
| A mirror takes 3.2 s, and gives a second request a 503. | It answered. | None in Node, where any status won the race. | 4 of 4 |
| The name server fails for IPv4, and says that there is no IPv6 address. | None | None in Node, which calls that `ENOTFOUND` too. | 4 of 4 |

- **The head start was 300 ms for every look-up.** But a resolver is slowest when its old answer has run out, which is just when it learns of a move. So it is now 2 s until one look-up has failed or overrun.
  The price is 1.7 s more, once for each name, at the start of an outage. Node's test of that first dial had to follow, since nothing tells the two cases apart at 300 ms.
  Closing the connection when a late answer lacks its address was only argued. A slow resolver that rotates a few of many addresses would then close every one.
- **A name with 4,000 addresses that refuse kept a core busy for over 25 s** in one dial with no deadline, since choosing each next one is quadratic. A member may announce such a name. Hence the 32.
- **The last row is a likely outage,** since a resolver often remembers "no such record" for longer than an address.
- **What held:** certificates by name and by address, wrong ones, and plain and TLS proxies with `NO_PROXY`. Open files and goroutines stayed level over 15 connections in Go, and files over 60 in Node. By reading, the only request that writes is a claim, which is sent again in every block anyway.

## What is left
- A name that moves while its look-ups fail or take over 2 s is dialled at its old address. Over plain HTTP, a client stays with a stranger there for as long as it keeps that connection busy. It believes nothing that it gets.
- A machine whose kernel accepts connections while its server hangs is not passed over for the name's next address. The dialler sees only the socket. Other mirrors in the list make up for it.
- Addresses are remembered only in memory. A program that starts while DNS is down reaches no name.
- A new Go client whose servers all refuse, or have names that hang, fails only when the resolver gives up. That is 10 s for each name server by default, and was 5 s in all.
- `doctor` still gives each peer 5 s with its look-up, so behind a dead first name server it should report that they do not answer. That was read, and not run.
- In Node, `dns.Resolver` may stand in for a name that the hosts file overrides, while other look-ups hold both threads. A later dial has the system's answer.

## What an operator sees
Members, mirrors and the clients in Go and Node look a name up for each new connection, and a connection stays with the address that it reached.

- If the look-up fails or takes over 2 s, they use the name's last addresses, and while that lasts they wait only 0.3 s. So give an old address up only while DNS is well.
  They forget those addresses at a restart, or when a name server says that the name is gone.
- They try the next of up to 32 addresses beside one that has been silent for about 0.3 s. A machine that accepts connections and then hangs is not passed over, so give each mirror a name of its own.
