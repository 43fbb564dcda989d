# Datagram leases at a mirror

## The problem

A live draw can have a million viewers who check it for themselves. With a TLS stream from each of eight mirrors, they take 60 GB at the mirrors, and 3,000 core-seconds of handshakes
after each crash (both calculated, from 7.7 KB and 0.35 to 0.48 ms a stream). But a round proves itself, so all that a client needs from a mirror is 48 bytes, in any envelope.
[The specification](../docs/SPEC.md#14-datagram-leases) has the envelope, and [another entry](a-million-clients.md) has the large runs.

## The exchange

| question | chosen | what lost, and why |
| --- | --- | --- |
| What does an ask without a cookie get? | The whole status, in 126 bytes for 128. So the first answer after a crash brings the round. | A bare cookie would reflect a sixth as much, but costs every client a second round trip just when the mirrors are fullest. |
| Do those answers have a budget? | No. | A forger could spend a victim's budget, and so keep a whole network from its cookies. |
| Are datagrams authenticated? | No. They give what proves itself, or raise a doubt. | A key from HTTPS would let a status confirm in a hearing. The mirror would have to keep that key's secret over a restart, and mirrors hold no secrets. So after a halt of over nine minutes, a million late clients still need about 2,000 core-seconds of HTTPS (calculated). |
| What may be fetched? | The last 512 openings and the seals near the present, from memory. | With the whole store, a stranger's reads of the disk would hold up renewals. A fetch of single headers was dropped, since a seal holds its pin. |
| What holds a lease? | The client's address and port, and the mirror's address. | With the token too, one cookie could aim any number of leases at one port. |

## The table

Streams are shared out by a tree of networks, with a heap at each level. That costs some hundreds of bytes for each network, and a large crowd has nearly a network for each client.
So leases use counters instead: 65,536 for each of three lengths of prefix, found by a keyed hash. A lease's *crowding* is the sum of the logarithms of its three counters.

- **Turns.** A counting sort by rank and crowding orders each sweep, in 8 ms for a million. A lease keeps the least crowding that it has had, so a network's k-th lease has at least that of k leases, whatever it does.
- **Eviction.** A full table looks at 32 leases at random. In the test, a hog holds all 4,000 places, 400 newcomers all get in, and the hog wins at most two back. That holds for a /48 within their own /32 too.
- **Memory.** A slot takes 40 bytes, its bucket 2 and its place in the order 4. A test holds the sum under 50. The counters take 3 MiB more.

A socket and a table for each core, with `SO_REUSEPORT`, was not built. Ranks would be in order only within each core, and a sender that lost its core would hold up its whole share. Senders take batches from one order instead.

## What each step gains

| step | what it gains by itself |
| --- | --- |
| AF_XDP in place of `sendmmsg` | A million clients with two leases each took 5.7 mirror cores in place of 11.9, and 99% had arrived after 207 ms in place of 614. That is about 2.5 µs a copy in place of 7. One run each. |
| The socket leaves Go's poller, and asks gather for 4 ms in place of 2 | Switching threads fell from 19% of a profile to 10%. The mirrors' cores did not change beyond the noise: 2.2, against 2.0 and 2.4. |
| No yielding with a core to spare, and 10 ms of gathering | Nothing at 120,000 leases a mirror: 0.8 and 1.0 cores, against 0.9 twice. At 15,000, where waking for renewals counts for more, a copy fell from 10.9 to 8.9 µs, but the ranges overlap. |

AF_XDP is used only to send, in copy mode, so it needs no BPF program and no special driver. It takes just the datagrams that the kernel would send to the device's default gateway, and the socket sends the rest.
The routes come from `vishvananda/netlink`, and the socket's batches from `golang.org/x/net`. The ring itself is 130 lines on `golang.org/x/sys`. It was never run on a real network card.

## Against Nchan

`experiments/copies/cable.sh` gives each server one core and 15,000 clients with real sockets, across a veth and without TLS. Leases pay for their renewals too. These are three alternate runs on busy virtual cores.

| server | CPU for a delivered copy | the median's ratio |
| --- | --- | --- |
| Nchan | 16.1, 13.4, 17.4 µs | 1 |
| leases, with `sendmmsg` | 13.6, 11.5, 12.8 µs | 0.80 |
| leases, with AF_XDP | 7.4, 12.5, 8.9 µs | 0.55 |

**So the required 0.5 is missed.** A veth runs the receiver's kernel on the sender's core. In a profile with AF_XDP that was 44% of the mirror's time, which alone is over a fifth of Nchan's cost, and the kernel's sending was 12%.
With a million clients a copy costs 3.3 µs, with all else that the mirrors do, or 0.2 of Nchan's figure. But those clients have no sockets, so that is not side by side.

## Wrong guesses

- A reader that naps between batches seemed enough to save wake-ups. Go's poller is edge-triggered, and woke a thread for each datagram though nobody was reading. It also lets only one goroutine write to a socket at a time.
- `runtime.Gosched` between batches looked free. With a core to spare it wakes a thread each time.
- Steering the receivers' work to other cores, as a real network would, was to show the sender's cost alone. On virtual cores the interrupts cost more than the work: a socket's copy rose from 14 to 17 µs.
- A repeat in a halt was at first a sweep like any other, so a round that came just after it began waited behind it. A new round now ends a repeat at once.

## The rule that meets each stranger
A mirror that gives [datagram leases](../docs/SPEC.md#14-datagram-leases) has a UDP port too, where a sender's address can be forged. There each address counts in three networks:
its /16, /24 and /32, or for IPv6 its /32, /48 and /64.

| a stranger who | meets this rule |
| --- | --- |
| asks in a victim's name | Without a cookie, 128 bytes earn one answer of 126, which is no valid ask, and nothing is stored. Ports under 1024 and groups of machines get no answer. |
| takes leases at a borrowed address, and gives that back | One address or /64 holds 4,096 leases at most, or 1.5 Mbit/s. Its cookies, which also allow fetches, end within two minutes, and its leases 46 s later. |
| fetches openings or seals | They come from memory. Each second the three networks get 4,096, 1,024 and 256 datagrams, and one more for every two of their leases, up to 354, 88 and 22 Mbit/s in all. That is up to 37 times the bytes of the asks. |
| holds many leases, all of rank 0 | Within a rank, leases from less crowded networks go first. Later ranks still wait for them, for under a second at the default limit. |
| takes every lease | A newcomer replaces one from a more crowded network, or else of a later rank. |
| asks in the name of absent machines on the mirror's own subnet | The kernel holds those answers for seconds, so answers without a cookie have their own socket. Newcomers may get none, but copies and renewals go on. |
| floods the port | Asks have half of the cores at most, and copies go on. |

Answers to forged asks have no budget, since a forger could spend a victim's. So a mirror can hide the source of a flood, though it adds nothing to it.
Machines on the mirror's own subnet that hold some hundred leases, and then leave, can stall all copies until they end.
A flood that fills the cores for asks makes renewals fail, and clients then go back to streams. So leases add no promise: size HTTP for all the clients that must stay on time under attack.
