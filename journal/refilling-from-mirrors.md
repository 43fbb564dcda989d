# Refilling mirrors and members from servers that are not trusted

Package `download` and its routes have since given way to [one fetcher](one-fetcher.md). The rules about the tip still hold.

**Problem.** A mirror fetched history from round 1 onwards, so a new one served nothing current until it had checked the
whole chain. One that found damage shut its port, dropped everything after the damage, and fetched all that again. And
nothing could move history from a mirror back to the members, so losing their data folders lost the past.

All three are now one job. The store may have holes, and package `download` fills them over HTTP. A mirror, the `restore`
command and a member with `--restore-from` all run it. The holes are its only state, so it can be stopped at any time.

## Finding the newest state
A seal and an opening each prove themselves, so nothing has to be fetched in order. The question is only where the end is.

| option | verdict |
| --- | --- |
| ask for `latest` | It answers 503 when the server is cut off from the members, which is exactly when a restore is run. |
| work it out from the clock | It is wrong after a halt, and needs a search. |
| **ask the server what it holds** | Chosen. `/v1/holdings` is only the server's word, but it decides only what that same server is asked for. |

The same answer tells which parts of a hole a server can fill. Without it, a mirror that keeps 90 days of shares would
have to refuse 2.5 million requests before we knew. It costs one small request a step.

## Filling holes
Each kind of record has two tasks: one for its largest hole, and one for all the others. So a damaged record does not
queue behind five years of history. We first planned one task that took the smallest hole first. But a server could then
keep serving the large hole and withhold the small one, and nobody else would be asked.

A step asks one server, and twice as many after each second of silence. Checking an answer does not count as silence, or a
slow processor would have the same bytes downloaded again. A step grows while it takes under 0.75 s and halves otherwise, so
that a slow link is not taken for a dead server. A server that is slow, or offers less than was wanted, loses its place as
the first to be asked. Otherwise it could drip one valid record at a time.

**A mistake that measuring found.** A repair took 30 ms on an idle mirror, but 0.5 to 1.6 s while the past was being fetched. The
store writes a large batch in parts. The second task took the parts that had not yet landed for a hole, and fetched and checked
them again, and the repair waited for that. It now looks for holes only between writes.

## The tip
A seal names the block after it, the *tip*, and the members can go on only with that very block. Our first plan had mirrors
copy the shares of sealed blocks only, which would have brought back every round and still ended the chain. Mirrors now
copy the tip and its shares too.

*Can serving it break a promise?* Members certify a block only after it is decided, so its dealer sets are fixed, and its
shares are encrypted. Every colluder has them anyway. Its certificates are not yet the pinned ones, so somebody could build
a round with the right value and other bytes. But every seal has always carried such a certificate, no server builds a round
from a tip, and clients hold each round to its seal.

At first a mirror stored a new seal at once, and then fetched its tip. Losing the members between those two steps would have
left a seal whose next block exists nowhere. So a seal now waits, and is written together with its tip. It stops waiting two
rounds before it is needed, so that an upstream without a tip delays no reader. Copying the newest state follows a
stricter rule, since members do that too: [a seal moves the head only with its tip or an opening](attacking-the-store.md).

## Restoring without staying down
Five years take hours, and every member may need them at once. Only one process can have a store open, so `restore` cannot work
beside a running member. Handing it the job through a file or a private port would have been a new way to command a member.
A setting does the same and also survives restarts: `restore --recent` takes seconds, and `member --restore-from` fetches the rest
on one core for each of its tasks.

## Measured
`tallylab longchain` made a chain of 5 million rounds with valid proofs in under 3 minutes on 8 cores. It has 4 members, and 30
rounds a seal as at 120 members. Its newest 200,000 rounds have shares, and its old epochs reuse 251 dealer sets. Real members
went on from it. `lab/scripts/old-mirror.sh` gave these figures over loopback, with 8 of Go's processors, on a 32-core machine that other
work kept at a load of 35 to 180. So they are rough, and probably on the slow side.

| | measured | for five years (calculated) |
| --- | --- | --- |
| an empty mirror serves the newest round | 77 to 110 ms, three runs | the same |
| a damaged old round is served again, while the past is being fetched | 29 to 772 ms, five rounds | the same |
| the same, afterwards | 27 to 44 ms, ten rounds | the same |
| a mirror holds every round, with half of its cores | 279 and 383 s | 75 to 100 minutes |
| `restore --recent` | 1.0 and 1.8 s | the same |
| `restore`, of all the rest | 229 and 271 s | 60 to 70 minutes for the rounds. At 120 members the shares are 550 GB, or 12 hours at 100 Mbit/s |

The scenarios `restore`, `restore-pending` and `restore-running` lose every member's data, and end when a new block is agreed.
All three pass at 7 members. `restore-pending` also passed at 120 with uplinks of 100 Mbit/s: restoring all of them from one mirror
took 7.4 s on that young chain, and the next round came 2.6 s after they were started.

## What still needs the operators
`restore-pending` strikes half a period after a block is agreed. We also struck while members were voting on one, and had
already precommitted. No round was lost, but in three runs of three agreement stopped: the signing records bound the members to a
block that no longer existed. That is as it must be, since they cannot know that nobody saw it decided. Deleting the records and
resuming was not enough, because the members had by then written the old votes to `pending/heights`. Deleting that too worked, and
the chain went on without a gap. [The runbook](../docs/RUNBOOK.md) now says so.

With the records lost in the same moment, `restore` and `resume` also brought the chain back, with every round as it was. The
laboratory fails that run all the same, and rightly: the resumed members voted a second time at that height, which is the risk that
`resume` warns of. The checker did not then excuse it, so that run is not among the scenarios.

**Not covered.** A mirror that was cut off holds an old state that looks complete. The members' records stop them from going on
from it, and `resume` refuses if any server that it is told of knows a later block. If the only server named lies about one record,
the older ones of that kind are not fetched from it either. Nothing here was measured over a slow or distant link.
