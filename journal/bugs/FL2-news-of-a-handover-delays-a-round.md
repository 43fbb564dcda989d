# FL2: A hanging mirror can delay a round by most of a second at a handover

**State:** fixed. **Found by:** a tester. **Test:** `TestASilentServerCostsTheEndOfAHaltBeforeAHandoverLessThanASecond`, `TestNewsOfAHandoverFromAHangingMirrorDelaysNoRound`

**Now.** With [one hearing](../clients-hearing.md), a client that is on time waits for no server, whether or not it knows of a successor. That has replaced the fix below, and ends the first delay in both clients.

**How it showed.** The fix of [Q6](Q6-retired-keys-forge-their-past.md) brought two delays. Neither needs keys, and neither gives a wrong answer.

1. A mirror gave its lineage just before a round was due, and hung on seals. At both of two handovers it delayed a round by 0.7 to 0.87 s, in Go and in TypeScript (P31, P43). A mirror that only hung on seals did so by chance.
2. After a halt of 40 s just before a handover, a Go client with a good pinned mirror and three hanging ones was 1.4 s behind a plain one for the first round, and 2.2 s at the next block (P33). Before that fix it was 0.6 s and 1.4 s.

**Cause.** Once a successor is known, the current block must be compared, and a mirror that has shown no seal of it is waited for. If the news comes just before a round, that wait falls on the round.
After a halt, the client also waited for a silent mirror's lineage first, and asked for its seal only then.

**Fix** (`client/past.go`). For a round from a stream, the Go client now waits for the lineages and the seals at the same time, as it does for a read. On a fake clock, the first round after such a halt came after 0.75 s, where it took 1.5 s.

The TypeScript client had the second delay too, after a halt of about a minute, and in a read of a retired committee's round. It now begins a block's comparison as soon as a mirror has sent one of its rounds.
On a fake clock, both cases take 0.8 s beside a silent mirror, where they took 1.6 s (`js/test/streams.test.js`).

**Cost.** No request is new, but one for a seal may leave up to 0.8 s sooner.

**What is left.** The first delay is open in both clients. After such a halt, each further overdue block before the handover can still add 0.75 s. The TypeScript client still waits twice in `latest` and `stamp`, or if it hears of the successor only while it waits for the lineages.

**What was tried.** The wait cannot be skipped for the mirror that brings the news, since that may be the only honest one. So the comparison would have to be over before any news comes.
A trial had a waiting Go client compare every block ahead, whether or not a successor was known. That cured the open test. But a client then dialled every mirror whose stream was new or behind, at all times, and six tests that count connections failed.
One client made 47 connections where 6 are allowed, and the end of a halt cost 5 where it must cost none. That is what brings a crowd down ([R12](R12-crowd-collapses.md)), and is worse than one late round at a handover, so the trial was dropped.
Asking ahead only the mirrors whose streams have failed would cost less. It was not built, and would not stop a mirror that keeps its stream new.

**What was run.** The first test and the two in TypeScript fail without the fix, and pass with it. The tester's run with real processes was not repeated.

A second tester halted four real members for 25 s, 24 rounds before a handover, while three of a Go client's four mirrors began to hang. In that one run the client, with its good mirror pinned, had the first round of each following block as soon as a plain one.

With the TypeScript fix, a read of a retired committee's round beside a silent mirror took 0.8 to 1.1 s on real processes, where it had taken 1.6 to 2.4 s.
