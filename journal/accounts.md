# One account for each seat, and one for strangers

A member limited its peers in a dozen places, each right by itself, and nothing counted memory, so attackers went between the limits. Now all
that a peer costs is charged to its seat's one account, strangers share one more, and a test adds the limits up against the machine that the guide asks for.
The price is that a colluder's older links may be closed, that sockets in large committees have small buffers, and about 450 more lines of code.

## The problem

An attack from outside found three holes, on one member of 120 with two cores (all measured):

| attack | what it went between | before | now |
| --- | --- | --- | --- |
| Calls with a huge RSA certificate | The port counted handshakes, and not their cost. | rounds 7 to 13 s apart | refused before the signature is checked |
| Unfinished messages on the links that renewals add | Bytes were shared by a seat's links, but buffers were not. | over 1 GiB in 90 s | 98 MiB at the peak, in 240 s |
| False claims of a height | Asking a peer for a block gave it a block's bytes. | 240 KB/s for each colluder | 59 KB/s, against 52 with no claims |

The second and third figures are from the attack's own programs, whose colluders do not connect again when a link is closed. The third counts what the member read from its disk too.

Writing the sum down found more, all by reading:

- Each of seven inboxes gave a peer its own 120th of a core, so 39 colluders could ask for 2.3 cores.
- Each of 1,024 groups of addresses had two handshakes a second on top of the common 500.
- Strangers' calls were limited in number but not in bytes. Fifty calls of 700 KB a second are nearly three times the link.
- The kernel lets each socket's buffers grow to several megabytes, and charges them to the same gigabyte.
- A member's key could hold any number of introductions open for five seconds each.
- Go lets garbage grow as large as what is live, so whatever an attacker made a member hold counted twice.

## What was chosen

Package `account` holds every figure, in one file. The mesh charges an account for bytes and small records. It passes the account on in each message's
context, and an inbox charges it for time and for the memory of what waits. That replaced the inboxes' debts, slots and offers, the credit for asking, the limit on
heartbeats, the second limit on calls, and the rest that the member took after each call.

| option | verdict |
| --- | --- |
| mend each of the three holes | The six further ones would have stayed. |
| one currency, in which bytes and work are both seconds | It is the smallest, but on a link of 1 Mbit/s one honest block would cost four seconds, and its maker's votes would then be dropped. |
| **one account with a bucket for each resource** | chosen. Only this one was built; the rest is reasoned. |

## Four rules of the first design that did not survive

**"A seat's links have equal, separate parts."** That is right for rates, and impossible for memory. A link that cannot hold one whole block is of no use,
and ten links for each of 39 seats would hold 400 MB. Giving the room to the newest link alone fails too. If colluders show a handover and keep its block, the
old committee must still agree, on its old links. So a seat has one room for large messages, and when that is full the link with the older keys is closed. A thief's keys are
always older than those that its victim renews to. Each link keeps room for a small message, so shares never depend on this. An honest sender finishes one large message
before it begins a third, and so never loses a link by it.

**"A seat's excess waits."** Votes travel on the same lane as shares, so a vote that waited would hold up the share behind it. Excess on that lane is dropped, as before.

**"Work is paid for before it is done."** Its cost is known only afterwards. Instead the account is asked again just before each message is handled, so it is overdrawn
by one message at most. Without that, a seat could queue 300 costly messages while it owed nothing.

**"Space for agreement's files is reserved."** With the old stamps gone, others can put nothing on the keys' disk but one valid block each at a height. On a shared disk the only thing that
can fill it quickly is fetching the past. So that stops when 256 MiB are left. A file of ballast would add nothing: whatever else filled the disk would stop the store's next write anyway.

## Strangers

Half of the strangers' handshakes are kept for networks that ask for at most two a second, and each seat has an allowance at the address where its key was last proved.
The old rule that restricts the network of a seat which keeps shaking hands is no longer needed for the sum. It stayed, because it is what keeps such a seat from taking the strangers' half.
Mirrors need no allowance here, since they have a listener of their own.

## Wrong guesses

- A refused connection was priced at 20 µs. A profile under attack gave 48, so the price is now 60, and a member accepts 4,000 a second and not 10,000.
- A quarter of a second of saved-up work looked enough. But work is timed by the clock on the wall. Two stalls of 150 ms that fell on one honest seat would have held its shares for 12 s
  (calculated). So a seat still saves up a second.
- The first besiegers throttled themselves. They connected again at once whenever a link was closed, and so got their own network restricted.
- At 120 members, 39 besiegers on one host of eight cores filled it, and slowed the script that measured them. They now have hosts of their own.

## The first long run failed

At 120 members, one gap in 925 rounds was 3.101 s, against a limit of 3 s. It came at a handover of 39 renewals. The besieged member answered its readers within 60 ms all through it, and opened the first
late round before anybody else. But with 39 liars every round waits for each honest member, and one of the others sent its share 1.8 s late. It was one of 40 on a host of eight cores, which also ran the script, its load and three besiegers.
Two of those were spinning, because they went on writing to links that had been closed. Hosts with only such besiegers were 95% busy, and under 40% once that was mended.

So we mended the besiegers, and moved the honest members off the script's host. The limits, the seed and the length stayed as they were, and the longest gap was then 2.2 s.
One thing in the product probably made it worse, and we left it. When a round is 400 ms late, each member checks the shares of all known liars, in case one is right. That takes about 120 ms of a core (calculated),
during which it releases nothing. With two cores that is harmless. On a crowded host, all pay it at the moment when they can least afford to.

## What is not covered

- Addresses are remembered only in memory. After a restart every member is a stranger, and a flood competes with them.
- What a state machine does after it has taken a message, such as finding wrong shares, is charged to nobody. The protocol bounds it instead: a liar is not heard again.
  So do the two small limits that remain outside the accounts, on a maker's rolls and on suspicions for the evidence.
- The kernel's buffers are bounded only on Linux, and only in committees of over 32 members.

[The results](results/siege.md) have the run at 120 members. [A later attack](attacking-the-accounts.md) on the accounts found more, and mended it.

## The prices behind the sum

[The security page](../docs/SECURITY.md#the-sum) adds up what others can cost a member, and `internal/member/costs_test.go` works its rows out from the constants.
It supposes that each colluder has ten links, which takes all the renewals of two terms within a quarter of an hour.

A small TLS record costs 80 µs, another byte 4 ns, a handshake 0.5 ms,
a refused connection 60 µs and 200 bytes each way, and a block's check 130 ms. A link holds 128 KiB, an open handshake 48 KiB, and a parsed message three times its bytes.
A handover of 39 renewals takes 32 KiB. Of the disk, only the colluders' blocks and about 25 MB more are on that of the keys.

Outside the table, the single answers to connections that find no place took 0.2 cores more under 3,000 connections a second.
[One run](results/siege.md) shows a member under all these attacks at once, and [another](results/storms.md#one-stranger-against-one-mirror) what each flood costs a mirror.

## The rule that meets each attack
The figures are for 120 members and a link of 100 Mbit/s.

| if they | then |
| --- | --- |
| ask small questions that have large answers | All large messages share three quarters of the link, and the member's own block goes ahead of such answers. If the asker's queue is full, its question is dropped before any disk is read. |
| stop reading what they are sent | Only their own queues fill. |
| send data, or claim to hold blocks so that they are asked for some | After a short burst, each of a seat's two lanes is read at 52 KB a second. Only an answer that was wanted and proves true is paid back. |
| begin large messages, and never finish them | A seat may have 1 MB unfinished. If its links hold more, those with the older keys are closed. In a larger committee a seat has less room of its own, and the common room goes to the peers that were asked last. |
| withhold, spoil or forge the pieces of a block that they should relay | Any 42 pieces under one Merkle root rebuild it. Honest members relay 81, and colluders cannot make up 42. |
| make a block whose pieces do not agree | Members rebuild different bytes, as if they had been sent different blocks. Each relays one piece for that maker, in its wave, and checks one block of it. |
| renew their keys, to get more links | A seat's links earn equal parts of its one account. A thief of old keys can spend only its own part, and cannot keep newer keys from the room for large messages. |
| send messages that are costly to check | The account has separate parts for shares, for agreement and for the rest, and whoever has cost the least is heard first. One that passes on a forged vote or proposal is not heard again in the voting on that height. |
| send TLS records that carry no message, such as key updates | The first such record ends the connection. Tiny records are limited to about 50 a second. |
| claim to have readers, or tell members without readers that shares are missing | At worst every member sends its share to every other, as it would if all had readers. |
| hold back or forge the openings that [members without readers](../docs/ARCHITECTURE.md#members-without-readers) wait for | One honest opener of the five is enough. If there is none, those members get that round about a second late, and then open rounds for themselves. Members with readers are not delayed. |
| connect again and again | Strangers get 250 handshakes a second, and networks that ask for few go first. Each seat has one a second of its own, at the address where it was last seen. Only Ed25519 signatures are ever checked. |

## What lies outside the sum
[The table](../docs/SECURITY.md#the-sum) gives each colluder ten links, which takes all the renewals of two terms within a quarter of an hour. No attack can reach every row at once.
Of the disk, only the colluders' blocks and about 25 MB more are on that of the keys.
These things lie outside it:

- **Bursts.** The rates are averages. A seat that has been quiet may send three blocks at once, and ask for 1.5 s of work in each part of its account. Nine goroutines do that work, however many seats ask.
- **Strangers' slips.** Signing them can take another 0.14 of a core (calculated), but not while a round is due.
- **Fetching the past.** A member asks for up to 25 MB at once, holds up to half as much again, and checks it on half of its cores at low priority. It stops when its disk has only 256 MiB left.
- **The readers' traffic.** An API that the operator has opened may send another 66 Mbit/s, so lower `max-rate` or `uplink-mbit`. One stranger can spend all of `max-rate`, and the past is then refused to everybody.
- **What keeps mirrors going meanwhile.** Whatever the rate, each connection may ask for new rounds or a seal four times a second, or for two handovers once in 2 s. That can add 30 Mbit/s, or more if the handovers renewed many keys.
  When every place is taken, a new connection still gets one such answer. One of over 512 bytes is charged to its network, at 4 KiB a second for each of 1,024 networks, which can add 34 Mbit/s (both calculated).
  More networks than that can keep a mirror from the seals.
- **Raw floods.** Packets take the link whatever the member does with them, so large floods are for the operator's network to absorb. After a restart of all, a flood of connections can also delay the links of members that dial from other addresses than they listen on.
  [A firewall](../docs/OPERATING.md#firewall) that admits only the members stops both, and their addresses need not be public.
