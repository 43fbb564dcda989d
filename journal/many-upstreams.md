# Forty upstreams, of which three hurry

A mirror needs 40 upstreams to outlast any 39, but waiting at a member makes it open every round itself, and 40 such members made every round half as late again.
The mirror now still waits at all 40, but tells 37 of them that it is no reader, and lets any of those take the place of a slower one.
That costs one round of about 200 ms when the three others fail together, and colluders can hold a mirror at that lag.

## The problem
The benchmark gave a mirror three upstreams, and so did the guide. All three could be among the 39 faulty. The devnet gave it 40, and there the lag with no load was 28 ms at p50 and 48 at p99, against 11 and 14.
We guessed that the cause was [quiet members](quiet-members.md) turning active: with 40 active and five openers, a round takes about 5,200 shares, where with three it takes 950. The guess was right.
With 40 upstreams but only three active, the lag is that of three upstreams. [The results](results/upstreams.md) have every run.

## Options
Only the first and the last were built. The figures for the second are [simulated ones](following.md), and those for the third are reasoned.

| option | lag with no load: p50, p99 | when 39 fail |
| --- | --- | --- |
| Be a reader at all 40, as before. | 21 to 23, 40 to 43 ms | nothing is lost |
| Run the clients' machine, `internal/follow`. | | 43 s, when this was decided |
| Listen to three, and ask all when a round is late. | | a timeout and a trip, but see below |
| **Wait at all 40, and be a reader at three.** | **14 to 17, 24 to 27 ms** | **one round is 200 ms late** |

**The clients' machine does not fit.** It saves connections and handshakes, because there are 40,000 clients, so it tries a few servers at a time. A mirror owes a round every 5 s, and already
keeps a connection to every upstream for the seals. What it must save is the members' work, of which that machine knows nothing.

**Asking all when a round is late** was the plan. It fell on paper, for three reasons.

- *It needs to know what late is.* The wall clock may be wrong. The spacing of earlier rounds can be stretched by upstreams that add a little delay to each round. Asking all does not undo that, since they then answer at once, and win again.
- *Asking all is what makes them active,* for two minutes. One late round every two minutes, or a mirror's start, would bring the old lag back.
- *The mirror would not know which upstreams work.* It hands claims to those that have lately given a round. If those were only three, all could be colluders who deliver on time and drop claims. Its counts of failures would go blind too.

**The cost was never the waiting.** A quiet member gets each round from the openers anyway, 200 ms later, and one more answer of 56 bytes then costs it next to nothing. So the request only needed a way to say
"do not hurry for me", which is `role=second`. The honest upstream is then always being listened to, and the bound on lag needs no decision by the mirror. The rule that is left, in `choice.go`, only wins back the 200 ms.

## The rule
A standby that has given a round replaces a chosen upstream that has not given it 50 ms later.

- **Why a lead?** In four rounds of five, some standby is an opener, and so is on time. If the first three answers won, those would come in by chance, and each would stay active for two minutes. The 50 ms were chosen and not tuned.
- **Why is the first upstream never replaced?** It is the operator's own member, and so the nearest. After its restart it would be quiet, and might never lead a far one by 50 ms.
- **An answer that comes after the round is stored** used to be dropped unread. It is now compared with the stored one, or a liar could pass for a live upstream.

## What 39 hostile upstreams could cost
With three upstreams nobody had asked. An attack on the new arrangement found that they needed no lie to delay rounds: they could use up the mirror's cores. Its own member was healthy in all these runs.

| they send | before | mend | after |
| --- | --- | --- | --- |
| 100 issuers of one name, with P-521 keys | lags of 3.6 to 5.9 s | At most six certificates, and one issuer for each name. | 0.06 cores |
| a certificate with 85,000 names | 2.0 of 2 cores | A handshake may have 16 KiB. | 0.04 cores |
| 15 changes of key before each byte of a head | 1.7 of 2 cores | An answer may have 32 TLS records, and one more for each 512 bytes. | 0.09 cores |

Two more were found by reading. "Not yet" reset the pause after a lie, and was itself asked again after 50 ms, so it is now paced like a failure, counting from when the request began.
And a long answer of false openings was checked whole, so its last one is now checked first.

**Two mends were wrong.** We first kept the long pause after a lie until the next success. An honest upstream that gave one bad answer as it went down was then not heard for up to 30 s after its return.
Lies and failures now have a pause each. We also first limited an answer's bytes on the wire, in proportion to its body. But 25 KiB hold 900 changes of key, and the attack still took 1.4 cores.

## What is left
- Colluders who deliver just ahead of the quiet honest member stay chosen, and the lag stays at about 200 ms. That needs the operator's own member to be faulty too. When all five openers fail, a quiet member takes about 0.9 s.
- A mirror whose clock is a second or more fast thinks every round late, and asks all its upstreams for the latest. So does one that has just restarted. That makes them active, as they all were before, and does no other harm.
- A member's public port has 256 places. If 39 networks fill it, each keeps six, which is enough for two mirrors. So the guide prefers another operator's mirror to its member.
- An upstream can still spend its own bandwidth on padded records or large answers, at a smaller gain. The count of records means little behind a forward proxy.
