# Fair to the last piece, and behind other people's gateways

A stress test and a trial on real networks found five faults in how a server meets its readers. Each had its own script, and all five showed before the change.
Figures are measured on three shared cores, with a mirror of two, unless they say otherwise.

## Every piece has its network's turn

**The problem** ([ST2](bugs/ST2-slow-readers-stop-other-networks-ranges.md)). A queue shared its *places* among networks, but gave its *workers* to whoever had waited longest.
The later pieces of a range needed no place. So 10,000 slow downloads of one network made a line that was longer than the 2 s that a new answer may wait.

| option | judgement |
| --- | --- |
| Make later pieces take places too | A piece that is refused cuts an answer short, and the line would still be 1,024 jobs long. Argued. |
| Let first pieces go before later ones | The other network's second piece still waits behind 10,000, and a flood of new requests starves every download. Argued. |
| Order all queues by debt, as the searches are | A debt lasts for ten minutes, so an honest auditor would wait behind any flood that is younger. Argued. |
| **Give workers by network in turn, as handshakes already were** | Chosen. The handshakes' tree became `httpd.rota`, and both use it. |

| beside 10,000 slow readers, another network asks for | before | after |
| --- | --- | --- |
| 100 rounds, six times | 503 after 2 s, each time | 20 to 40 ms |
| 1,000 rounds, 1.25 MB | 503 | 0.41 s |
| an epoch's shares; 35 seals; 4,000 openings | 503 | 20 ms each |
| a tile, an old round, a stream from the past | served, since they have other queues | the same |

All but the first row are single runs. The turns cost nothing that could be measured. With 64 connections that read ranges of 100 as fast as they could, three alternating runs gave
214, 181 and 200 answers a second before, and 193, 216 and 171 after. A read from memory meets no queue.

**The twin.** Readers of one shared document waited for whoever had asked first. With turns by network, that would be the hog's turn: up to 2 s, or the hog's whole line if the hog had stalled and needed the document again.
Now each reader waits in its own turn, and the first to get a worker renders for all. That replaced three special cases: a second try after another's refusal, a rendering beside the shared one, and a loop round reloads.
It needed two things. A reader that finds no place waits for the others of its document, or a crowd would be refused whenever the worker was busy. And in the queue of searches, those who did not render get their price back.

**What stays apart, and why.** We had hoped for one mechanism in all. There are still three questions. `rota` says who is next, `fairSet` who loses a place, and `turns` who has asked for little.
Plain turns cannot replace the debts: with 1,000 networks and jobs of 100 ms, a round of turns takes 100 s (calculated).
A relay's fetches of old records still wake their waiters in the order of arrival. There a newcomer ends a job of any network that has two more than its own, so it waits only while the workers are spread over many networks (argued).
Within one address the oldest piece goes first, so a reader who shares the hog's address still waits behind it.

## A head is read without what is meant for others

**The problem** ([PR8](bugs/PR8-cookies-shut-the-page.md)). A request had 4 KiB, and a parent domain's cookies can be more.

| option | judgement |
| --- | --- |
| A buffer of 32 KiB, always or on demand | A stranger could hold 1.2 GB on 38,000 connections (calculated). |
| Strip cookies in the shipped nginx | Done too, but it helps nobody who has no nginx. |
| Drop only `Cookie` | A login gateway's tokens are as long. |
| **If a head does not fit, read it again and keep only the headers that are used** | Chosen. One that fits takes the old path. |

While such a head arrives, a connection holds a second 4 KiB. That is less than the parsed headers of a request that waits, so the worst case stays (argued).
Only a line that is plainly an unused header is dropped, so the parser still judges whatever could hide a body. A fuzzer compares the result with that of a parser with room for all, and found no difference in 122,000 inputs.
Commas in a cookie no longer count among the 128 items, since nothing splits them. The shipped nginx keeps its own limit of 8 KiB for a line.

## A health check can fail

[PR6](bugs/PR6-options-says-healthy.md). `OPTIONS /healthz` is now handled like `GET`, unless it has the header of a browser's preflight.
Doing so on every path would open streams. Letting every `OPTIONS` fail with health would make a bare `option httpchk`, which asks for `/`, take all mirrors out in a halt.
Behind a real HAProxy with one good mirror and one empty one, 40 reads of 40 now succeed. The trial had lost half.

## A Service's variables are no settings

[PR5](bugs/PR5-service-variables-stop-a-server.md). Ignoring every unknown variable would let a misspelt `TLS_CERT` pass, and ignoring every `_PORT` would hide a user's `TALLYGLASS_MIRROR_PORT=8080`.
Kubernetes always sets `NAME_SERVICE_HOST`. So only beside that are `NAME_SERVICE_*` and `NAME_PORT*` passed over, whatever the Service is called.

## Long jobs wait for a rate limit

[PR7](bugs/PR7-audit-gives-up-at-a-rate-limit.md). A 429 is no longer one of a step's five tries. `upstream.Patiently` repeats the step after the pause that the server names, of a minute at most, for up to 15 minutes.

- **Waiting inside every request** was the first design. Then one listed server that always says 429 would stall each step that asks all servers, and each step at which the honest one was busy once. So a step first asks every server, and waits only if none gave the answer.
- **The first and last steps were twins.** Fetching the genesis had no second try. The last hearing took a 429 for "I lack that block", just when the job had spent its allowance. Only there does each request wait by itself, since a hearing goes on without a slow witness.
- **The clients are unchanged.** A read is promised an end within seconds, and turns to the next mirror. A watch that has begun never gives up.

Behind gateways that allow 8 requests in 10 s, `audit` of 50 rounds from two servers took 50 s, and `export` 10 s. `watch --from 1` gave 100 rounds in 12 s, and `restore` finished in 113 s, both with no change.
A `get` or `watch` whose only server refuses its very first request still ends with status 2, and names the 429.

## What an independent test found

Each fault was mended after a test or a measurement had shown it.

| fault | cause | now |
| --- | --- | --- |
| Over TLS, a head of 18 KB or more got no answer | TLS allowed 17 KiB for each request | Each 4 KiB of a head renews that. Raising it would have let a stranger make package tls gather twice as much. 32 KiB pass, in records of 1,400 bytes or of 16 KiB. |
| A lone CR or a NUL was refused in a short head, and passed in a long one | The parser never saw the dropped line, and the fuzzer compares only what both accept | 400 for both. HAProxy and nginx let no such CR through, so nothing could be hidden behind them. |
| A head of eight names of 4,000 letters took 1.9 ms, and one of cookies 0.26 ms | A regular expression read each name | 0.5 ms, beside 0.3 ms for cookies (single runs on busy cores). |
| Beside a server that was down, one that always said 429 held a step for 77 minutes (fake clock) | Each of five tries waited 15 minutes | It waits once. |
| An audit that was interrupted in its last hearing said that the servers differ | Any error was taken for a conflict | It names the interruption. |

What held: 19 ways to end a header or to announce a body were sent in short and long heads, directly and through HAProxy and nginx. None made a server answer a body as a request.
Beside 10,000 slow readers of a relay, another network got 100 rounds ten times of ten, in 10 to 50 ms, and with the mirror's bytes. Beside 1,000 that tried a member, which let in 128, it took 10 to 100 ms.
With two good servers beside one that always says 429, `audit` and `get` took a second.

What stays: a step that no other server can answer waits the whole 15 minutes for one that says 429, even for a mistyped chain. The log says so each minute.
A long head is refused if an empty line comes before it, or if a bare LF ends it.
