# One hearing in the clients

## The problem

Retired keys still make valid signatures, and each client had three defences against them. It compared lineages, it compared the seals of retired committees, and it settled which of two seals was kept.
Each had its own table, timer and queue, in two languages. Three bugs stayed open:

- [G3](bugs/G3-retired-keys.md) and [Q6](bugs/Q6-retired-keys-forge-their-past.md): an honest mirror that took over 0.75 s was not heard, even for a draw.
- Q6 again: each old block cost a request to every mirror, so one that answered just in time held a burst of 300 blocks for over 5 s.
- [FL2](bugs/FL2-news-of-a-handover-delays-a-round.md): news of a handover began a comparison, whose wait fell on the next round.

## What was built

[The specification](../docs/SPEC.md#11-lineage) has the rules. Go drives the same `hearing.Machine` as the servers do. TypeScript has a port of the part that a client uses, and 1,250 recorded calls hold it to Go's.
The drivers are held together only by having the same stories as tests.

| change | what it gains by itself |
| --- | --- |
| One request carries the lineage and up to 256 pins | A burst of 300 old blocks takes three hearings, and no queue of its own. A pin is 0.7 KB as text where a seal is 7 KB (calculated, 120 members). |
| A pin carries its certificate | A server that disagrees proves that in the same round trip. Without it, two thieves would beat an honest mirror that is 0.4 s away, which the old client survived. |
| Without a majority, wait 2.5 s | An honest mirror is heard from 3.3 times as far. The price is a first read of 2.5 s when half of the list hangs. Mirrors that refuse at once cost nothing. |
| Draws wait for a majority | No delay lets a thief through. The price is that a list with half of its mirrors dead finds no draw until one is pinned. |
| On time | A waiting client dials for no hearing and waits for none, which closes FL2. |

**It saved no code.** Without tests, Go lost about 990 lines and gained 1,100, and TypeScript lost 720 and gained 1,040. The machine is small. What remains is deciding whom not to ask, so that a crowd makes no more handshakes
than before, and the new rules for draws and clocks.

## The clock of "on time"

A client is on time while the committee that signs its next seal is surely in office. That needs an upper bound on the true time, and rounds give only lower bounds.

| clock | why it lost |
| --- | --- |
| The wall clock | A fast one keeps a client late for ever. A slow one lets a thief feed it old rounds at their true pace, until their committee has retired. |
| The newest round, plus the time since | It fails in the same way for a watch that starts in the past, even with a right wall clock. |
| The servers' newest rounds | In a halt that stands still, and the backlog then outruns it. It also needs a new field. |
| **The client's own, outvoted by the servers' `Date`** | Chosen. Every answer has that header already. |

The client's clock adds up the most that the monotonic, wall or caller's clock has moved between two readings, so it counts any pause that one of them notices. Most servers can move it forward. Moving it back takes all who have
answered, and they must be a majority. So one liar can keep a fast clock late, and liars with most of the list can keep any client late. That costs handshakes: about 50 in 37 rounds of a toy chain, against 3.
Each time that they turn it late, one round can also wait 2.5 s, or 0.75 s beside a pinned mirror. Ignoring them while any server agrees with the client would end that, but one thief could then keep a slow clock on time. Tests run a client with a clock that is a minute fast, a day fast and an hour slow.

## Where the design changed on the way

- **Only a client with streams can be on time.** A reader talks to one server. If all its clocks froze, a thief there could keep it on time for ever, and it would never ask the others. So a reader renews its hearing in each block, as before.
- **A hearing asks for the next block's pin too.** A new hearing for each new seal would make all readers dial at the same instant. With the pin in hand, a frozen client still takes no new seal unheard.
- **An honest server that is behind names a retired committee,** and would confirm a thief. So a name counts only from a server that has one of the pins, and never for a draw.
- **A watch that went on without a majority is on time, but not for draws.** Otherwise a stamp would get past K on a thief's word.
- **Seals are not fetched nine minutes ahead.** A seal's pin names the next block's committee, so one block of slack costs nothing. Nine would only spare a client its hearing after an outage of one to nine minutes.
  In a longer halt the streams keep answering on their own connections, and the hearing is renewed while the caller waits.
- **A majority does not settle the bytes.** Thieves with a majority could then swap a round's certificate beside a prompt honest mirror, so the next block still decides.

## Wrong guesses

- Renewing a hearing at each event of a stream seemed enough for halts. When every mirror refuses streams there are no events, and the first round after the halt came 5.3 s late.
- A client asks again without `heights` if a mirror refuses them. That would have hidden that the first draft joined them with the wrong character, so one test now needs a real server's pin.
- A burst of old reads beside a silent mirror took 5.5 s, because its hearing began only when the reads had ended. The next hearing now begins as soon as the first has shown who has retired.
- The first rule for long lineages let any full page earn the time for another. A review padded known handovers to full pages, and one mirror without keys held a read for 7.8 s. A page is now measured by the client's own copies.
- The servers' time also chose which blocks to ask about, so liars could have a client ask about none that exist. Its test then found a livelock: when questions ran out one by one, each began a new wait of 2.5 s.

## What is left

A reader that starts while every honest mirror fails or is silent for 2.5 s can be fooled, or for 0.75 s if the thief has most of the list. No design can tell that from honest mirrors beside dead ones.
A client that is on time relies on some clock noticing a pause. If none does, it has the pins of the next two blocks, and its streams are dialled again within seconds.

## When a server is asked again

These are the times behind [the rules of a hearing](../docs/SPEC.md#hearings).

- A server that fails is asked again while the hearing waits, and once more as a wait ends, with 0.2 s to answer.
- **A failure covers no later call.** After at most 0.25 s, a call asks that server again, and waits for the outcome. A call that lacks confirmations holds a new hearing, for a silent server too.
  One that has them asks a silent server again once its last request has had 0.75 s, and waits as long, unless that server has been asked without a break.
- A stream that ends asks its own server between two requests. On an endless one, each seal shows its server's pin, and a head that names an unknown committee has that server asked within a hearing's cover. Nothing on an endless stream answers a hearing, so a late reader always asks.
- A server leaves `total` out while it is catching up, or lacks a block that could have been certified before it started.
