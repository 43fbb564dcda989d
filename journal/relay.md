# A relay is a mirror with a window

## The problem

A client holds a feed from each mirror on its list. So a data centre with 300 services costs the public mirrors 2,400 streams, where 16 would do. A mirror of its own needs a disk of half a terabyte, and hours to fill it.
Programs in languages with no verifier had nothing nearby that they could trust, either.

## The options

1. **A new server on the Go client.** It would follow by feeds, as the design first said. But it needs a second implementation of every route, of the rule that a server takes nothing back, and of the hearing that its own readers hold.
2. **A caching proxy.** nginx does that today. It cannot share one stream among many readers, and it verifies nothing.
3. **The mirror, on a store in memory.** Chosen. The store already had an interface for its disk, for the tests' power cuts. Following, checking, hearings, claims, leases and every route are then the mirror's own code.

So a relay follows by a mirror's long polls, and not by feeds. That costs its sources a request a round for each relay, where a feed would cost a write. It also copies each block with its shares, 7 KB a round, which lets relays and mirrors follow it.

## The past

Five years of rounds and seals do not fit in memory.

- **Refusing the past** is simplest, since 503 already means "ask another". But a service that lists only its own relays could then check no old draw.
- **Passing requests through** would serve bytes that the relay has not verified, to the very programs that cannot.
- **Fetching on demand** was built. A handler says which records it is about to read. If they are old and absent, their tile of at least 120 rounds is fetched, checked and stored, and the handler goes on as ever.
  A failure leaves an ordinary hole. Tiles that were least lately used go when the records pass 64 MiB.

**A retired committee's seals were the trap.** A mirror takes those only from the newest down, each hashed by the one after, since stolen keys can certify anything. A relay lacks the blocks between, up to 130,000 for one term.
A mirror's ordinary hearing would not do: while it is on time, it takes whatever nobody contests. So for such a seal a relay needs over half of its list, or its pin, to hold the same header.
`TestARelayTakesNoForgedPastFromItsQuickestUpstream` hides the honest answers, and wants 503.

Without a majority it now [follows the hashes](bugs/RC2-relay-has-no-past.md) after all. Like a mirror, it [pins nobody unless told to](pins-and-lists.md).

## A trial

On one core that it shared with a devnet of four members, a relay served the latest round 0.5 s after its start. A second relay that followed it gave round 3, which neither held, in 0.13 s.
An audit of 200 rounds through both passed, down to the shares. The second relay took 58 MiB, and had no file open. This was one run.

## What it cannot do

- A reader who asks for scattered old rounds makes the relay check a tile for each. Those requests have a queue of their own, which networks share fairly.
- A relay forgets at a restart that an upstream contradicted it. It forgets the contradicted history too, and needs a majority again.
- Two relays that list each other need a third source for the past ([KB30](bugs/KB30-relays-wait-for-each-other.md)).
