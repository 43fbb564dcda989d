# YS3: The shipped nginx.conf waits for a paused mirror

**State:** fixed in part. **Found by:** a tester. **Tests:** `TestNginxSendsNoMoreReadsToAMirrorThatOwesOne`, and `TestNginxPassesOverAPausedMirror`, which is expected to fail

**How it shows.** One of three mirrors behind one nginx was paused for 45 s. Readers who listed only that address were over 20 s late, and `get` failed 8 times of 8. A mirror that is killed costs nothing.

**Cause.** A paused mirror's kernel accepts connections, nginx waits 75 s for each answer, and its free edition cannot ask `/healthz`.

**Fix.** Requests with no `wait` go by `least_conn`, in a group of their own. Sound mirrors owe almost no answers there, so one that hangs gets about one read in 75 s. No timeout is shorter, and no mirror is ever marked down.

**Runs.** Each is the first case, with six `watch`es and a `get` every second, in one worker. Up to seven ran side by side on four cores. Each figure is of one run.

| option | the latest `watch` | `get` failed | verdict |
| --- | --- | --- | --- |
| Each mirror in turn, as before | 23 s | 8 of 9 | |
| A timeout of 4 s for requests with no `wait` | 28 s | 0 of 10 | Each read loses 4 s, and a busy mirror's slow answers would become errors. |
| `max_fails=1` for 30 s | 35 s | 16 of 43 | It also counts the 503s on which nginx goes to the next mirror, so sound ones are marked down. |
| Both, with every mirror again as a `backup` | 12 s | 0 of 22 | It has the timeout's flaw, and one 503 still takes a mirror out. |
| `least_conn` for all requests | 4 s | 1 of 37 | It looks best only while few streams are held. |
| The same, with 60 more streams | 12 s | 6 of 13 | The sound mirrors hold the streams, so the paused one gets the new requests. |
| **`least_conn` only for what is answered at once** | 5 s, 11 s | 1 of 38, 0 of 41 | Chosen. |
| The same, with 60 more streams | 18 s | 1 of 38 | |
| The same, with the timeout of 4 s and no more streams | 21 s | 0 of 37 | It saves one read, and has the timeout's flaw. |

**Cost.** An operator names each mirror twice, and each worker may keep twice as many idle connections to mirrors.

**What is left.** The first read that reaches the paused mirror hangs. Streams and waits still go to each mirror in turn, so a `watch` can meet the paused one several times in a row.
