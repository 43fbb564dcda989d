# One value, function by function

[The architecture page](../docs/ARCHITECTURE.md) tells these ways in short. This entry is for somebody who steps through the code of v0.2.0, and no test keeps its names up to date.
Paths start in `internal/`, where `member/` holds `agree`, `order` and `reveal`. `member.OpenServices` wires a member's parts together.
The figures are for 120 members. A smaller beacon works in smaller batches, and less far ahead: a devnet of 7 makes one round at a time.

## Sealing

1. **A height starts** (`agree.height.start`) when an earlier round, its *cue*, is opened. The
   cue's secret shuffles the members (`schedule.Schedule.Order`), so nobody can arrange to lead. The first in the
   order becomes the *maker* of the block. If it is slow, more members join in as makers.
2. **Every member deals** (`dealing.Scheme.Deal`). It picks a new secret, splits it, and encrypts each share for its owner.
   The result is a *dealing*. It includes a public *commitment* to the secret, with which anybody can check that the
   encrypted shares are right without reading them.
3. **The maker mixes** 81 valid dealings, the *dealer set*, into 30 shared secrets, one for each round (`agree.height.gather`).
   At least 42 of those dealers are honest, so nobody knows a mixed secret. Each round also gets
   a mixed commitment, called *V*, which only that round's secret matches.
4. **The block spreads.** The maker sends each member one *piece* of it (`agree.height.sendBlock`), which that member relays
   to all (`agree.height.relayPieces`). Any 42 pieces rebuild the block (`spread.Pile.Add`).
5. **Every member checks the block** (`agree.tip.check`) and saves it (`agree.height.accept`). It then signs the block's
   *header*, a few hashes that fix all of its contents (`agree.height.receiveRoll`). The sum of 81 such signatures is a *voucher*.
6. **The members vote** on one header that has a voucher (`order.height.startIfReady`), with CometBFT's implementation of
   Tendermint. Before a member sends a vote, it saves it in its *signing record* (`order.signer.sign`), so that no crash can make it
   contradict itself. To save messages, all votes for a group of 16 members go through one of them, the *sorter* (`order.post.hand`).
7. **The members certify the decision.** Each signs the decided header again, with the block on its disk
   (`agree.height.signHeaders`). The sum of 81 of these signatures is the *certificate* that readers will check.
   `agree.height.finish` puts the block in the store, where the newest certified block is called the *tip*.
8. **The next block seals this one.** Different members may have summed different sets of 81 signatures, but all readers must
   get the same bytes. So each block names the one certificate that counts for the block before. A block's headers and
   that certificate, with the proof that the next block chose it, are its *seal* (`agree.tip.seals`).

All this has minutes to spare, so its arithmetic runs on threads of low priority (`background.Each`). Those stand still for a moment around each
due time (`background.Yield`), unless rounds are late or the height has used half of its time.

## Opening: from a share to a client

1. **The member decrypts its share ahead of time.** `reveal.Service.prepare` waits until the store holds the epoch's seal.
   `reveal.Service.load` then reads the block's encrypted shares, and `reveal.Prepare` checks the dealers' proofs and decrypts this
   member's share of each round (`pvss.Decrypt`). `reveal.Machine.Add` takes the result.
2. **At the due time, the share leaves.** A timer in `reveal.Service.takePart` calls `reveal.Machine.Advance`, which reaches
   `reveal.Machine.release` through `reveal.Machine.openReady`. The whole rule is `reveal.Machine.mayLeave`:
   the round must be sealed, among the next 64, and due, or a period short of that if most members have sent theirs.
3. **It crosses the network** as a `wire.RevealedShares` message, to [the members that need it](../docs/ARCHITECTURE.md#members-without-readers)
   (`reveal.Machine.recipients`). `member.links.Send` encodes it, and `mesh.Mesh.Send` writes it to each of them, on a TLS connection
   that carries only small messages.
4. **Another member receives it.** `mesh.Mesh.read` reads the bytes, and `member.links.receive` parses them.
   `member.Services.route` looks the message up in the table in `member/messages.go`, and passes it to
   `reveal.Service.Deliver`. It waits there in a fair queue (`inbox.Inbox`) until `reveal.Machine.Receive` takes it.
5. **With 81 shares, the round opens.** `reveal.Machine.interpolate` combines them into the secret, which is called the
   *opening*, and checks that against V. Only if that check fails does `reveal.Machine.checkShares` test single shares, to find
   the liars. The round's value is a hash of its opening (`spec.Chain.Randomness`).
   Mostly the nearest 42 shares are enough (`reveal.Machine.unmask`), because members have sent *early shares* under a mask, 200 ms ahead (`reveal.Machine.releaseEarly`).
   That is [the head start](../docs/PROTOCOL.md#the-head-start), and `parts.Service` keeps its key.
6. **The opening is saved.** `reveal.Service.publish` queues it for `reveal.Service.write`, which calls `store.Store.PutOpenings`.
   That syncs it to the disk before anybody can read it, and then closes the channel `Changed` of `store.Head`.
   Only this channel tells the API of a new round.
7. **A mirror copies it.** The mirror has the seal already, and `mirror.mirror.fetchOpenings` has a request waiting at each of
   its upstreams. The member's `api.server.getHistory` wakes and answers. The mirror checks the opening against V
   (`mirror.mirror.checkOpenings`), and saves it in a store of its own.
8. **The mirror serves it,** with the same API as a member. A client's stream has been waiting in
   `api.stream.advance`. `api.server.broadcastRounds` wakes and renders the round once, and `httpd.Broadcaster.Advance`
   writes those bytes to all the waiting connections.
9. **The client receives it.** A program that calls `client.Client.Wait` gets a *feed* from every mirror in its list (`feeds.Machine`).
   A feed is a stream, or a *lease* under which the mirror sends UDP datagrams. Either brings only a *copy*, which is the round's number and opening.
10. **The client verifies it.** It has fetched the seal ahead (`client.stream.prepare`). `client.Client.takeCopy` gives the first copy to
    `beacon.Seal.Open`, which builds the round from the seal and checks that the opening matches V (`spec.Chain.CheckRound`). Later copies are only compared.
    `client.Client.verdictOnRound` then applies the rules of [hearings](../docs/SPEC.md#hearings), which compare the mirrors.
    The client trusts only the *chain hash*. That is the hash of the *genesis*, the file that fixes the members' keys, the settings and the time of round 1.

## Members without readers

If every member sent its share to every other, a round would take 14,280 messages. So only the members that have a reader waiting are
*active*, and get every share (`reveal.Service.NoteReader`).

The other members are *quiet*. They send their shares on time, but get none. For each round five members, taken in turn, are its
*openers*. These get every share too, and tell everybody the opening (`reveal.Machine.announce`). An opening
proves itself, so a quiet member need not trust them. Between distant sites that second trip would be too slow, so a member that is far from
over a third of the others is always active. [The protocol page](../docs/PROTOCOL.md#who-gets-a-share) has the exact rules.

A mirror needs 79 upstreams, so that 39 faulty ones leave a majority, and would make them all active. So it counts as a reader at only three, which are *chosen*.
The others, its *standbys*, answer whenever they have the round anyway, which is about 200 ms later. If a standby gives a round 50 ms before a chosen
upstream, it takes that one's place (`mirror.choice.noteRound`). The first upstream, which is the pinned one if there is any, always keeps its place.
So the worst that 39 upstreams can do is to hold a mirror to the lag of a quiet member.

## Catching up

Any message may be lost, and whoever lacks something asks for it again. So a restart, a pause, a network split and an empty
disk all heal in the same way. Certified blocks and openings carry their own proof, so they can be taken from anybody.

Members, mirrors and `tallyglass restore` all fill their stores with one `fetch.Fetcher`. Its *sources* are the other members,
servers that it reaches over HTTP, or both. It checks each answer before storing it (`history.Checker.Check`).
Retired keys could have signed a false block, so a new block first needs a *hearing*, in which all sources are asked about it (`fetch.Hearings.Confirm`).

A member must be able to return in seconds, however old the chain is. So it first fetches the tip, and whatever the unopened rounds
need (`fetch.machine.urgent`). It skips to 64 rounds before the newest that another member can prove (`reveal.Machine.receiveNewest`), and the past
follows at low priority (`fetch.machine.fetchPast`). Until it has caught up, a server must not deny what it may have served before it started (`api/certain.go`).

If no member has some old opening any more, they open that round again from their shares (`member/reveal/lost.go`). If every member
loses its data, `tallyglass restore` brings it all back from the mirrors (`fetch.Fetcher.Restore`).

Only the signing record cannot be fetched, and a member whose record is lost or old does not know how it has voted. So before a member
votes, it asks a quorum to write down its *intent* to do so (`order.height.exchangeIntents`). At every start it asks the others what they have
written (`order.Service.advancePoll`), and [votes only where it cannot contradict itself](../docs/PROTOCOL.md#coming-back).

## Changing members and keys

The members and their timing are a *committee*, and a block can name a new one for the blocks after it. That is a *handover*. Since
rounds are sealed seven minutes ahead, the old committee goes on opening its rounds for that long, while the new one already agrees on blocks.
[The protocol page](../docs/PROTOCOL.md#changing-members-and-keys) has the rules.

The machines of `agree`, `order` and `reveal` each know only one committee and its member numbers. Links are
numbered apart from that, by *peer*, and a `roster.Seat` turns one kind of number into the other.

1. **An operator puts new keys and a signed request in the key folder.** The running member notices both within a second
   (`member.keyFolder.newKeys`, and `member.requestFolder.read`).
2. **The request reaches the makers** through `changes.Service`, and one of them puts it in a block, as a *notice*.
3. **The next block must carry it out.** When that block is certified, `store.Store.PutHandovers` adds it to the *lineage*, the list of all handovers.
4. **The member follows.** `member.Services.followCommittees` adds the links that the new committee needs, stops the old committee's `agree` and `order`,
   and starts the new one's. `reveal.Service.step` changes machines only when the old committee's last round is open.
5. **The old keys go** 128 rounds after that (`member.Services.eraseOldKeys`), and the old links 64 rounds later.

A member that has no link, such as a newcomer, can still *call* any member's port with one message, and get one answer (`mesh.Mesh.Call`).

Two changes need no handover. A member that moves signs its new address, which the others learn (`addresses.Book`). And once all
run a newer release, they [switch to its protocol](../docs/PROTOCOL.md#changing-the-protocol) at an agreed height (`upgrade.Tracker`).

## Registering a draw

An organiser proves that a draw's plan came before its value, and was the only one, by having it put in a block.
[The page on registering](../docs/REGISTRY.md) has the rules.

1. **The organiser signs a *claim*,** which sums up the plan (`registry.Claim.Sign`), and posts it to a mirror (`api.server.postClaim`).
2. **The mirror keeps it in its *pool*** (`pool.Pool.Add`), which is only memory, and hands it to two members for each block (`mirror.mirror.handOnClaims`).
3. **Each member offers its claims to the maker,** which takes one from each in turn (`registry.Select`). All check them with the block (`registry.CheckBlock`).
4. **Once the block is sealed, any server can make a *stamp*** (`api.server.getDraw`). That proves which claim came first for the draw's ID, or that there is none.
5. **The organiser checks the stamp** (`registry.VerifyStamp`), and until then sends the claim again for each block.

## Sharing the network link

A share must never wait behind a block or behind old history. So each pair of members has two connections, called *lanes*.
Shares and single votes use the fast lane, and leave at once. Large messages use the bulk lane, where they share a budget of three
quarters of the member's upload speed. The table in `member/messages.go` gives each kind of message its lane and its *class*,
and the budget serves the classes in this order:

1. Small answers that another member needs in order to catch up, such as openings and bundles of votes.
2. This member's own block and its [rolls](../docs/PROTOCOL.md#make), which go to one member after another.
3. Dealings, offers of claims, relayed pieces, parcels of votes and blocks that were asked for, for the height that is being decided.
4. History, in equal parts for all who ask.

If a member asks for more than its part of the first or third class, the excess counts as history. Large messages travel in
frames of 16 KB, so that an urgent one can overtake a long one. Package `account` holds every limit on what one member can make another spend, and
[the security page](../docs/SECURITY.md#what-colluders-can-cost-a-member) adds them up.

## How connections are served

A mirror has thousands of connections, and nearly all are idle or waiting for a round. On Linux such a connection has no goroutine.
A few *workers* watch all the sockets (`socket.Poller`), and run the handlers. A handler that has to wait, for the disk or for a slow reader, must first call
`httpd.Conn.Detach`. It then keeps that goroutine, and a new one takes over the worker's other sockets.

A client gives its feeds different *ranks*, from 0, so that every client is served once before any is served twice.
A new round is written to rank 0 and to long polls on every core at once. Other reads pause for that, and no TLS handshake starts (`httpd.handshakeQueue`).
Later ranks [follow in turn](../docs/SPEC.md#streams). While first copies are on their way, reads give their cores to any thread of the machine that waits for one, and later ranks do the same for reads (`internal/httpd/precedence.go`).
[The security page](../docs/SECURITY.md#what-a-stranger-can-cost-a-mirror) says how a mirror stays fair under a flood.

Members and mirrors serve the same routes, and `api.server.dispatch` finds the route, parses the query and calls the handler. Each cost class has its own queue, so that a flood of large requests delays no small one.
A route is one row, such as this, and `go test ./internal/api` fails until it is described.

```go
newRoute("/v1/epochs/{epoch}/seal", recordParameters, costRecord, immutable, (*server).getSeal),
```
