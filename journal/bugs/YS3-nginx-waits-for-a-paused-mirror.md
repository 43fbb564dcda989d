# YS3: The shipped nginx.conf waits for a paused mirror

**State:** open. **Found by:** a tester. **Test:** `TestNginxPassesOverAPausedMirror`, expected to fail

**How it shows.** One of three mirrors behind one nginx was paused for 45 s. Readers who listed only that address were over 20 s late, and `get` failed 8 times of 8. A mirror that is killed costs nothing.

**Cause.** A paused mirror's kernel accepts connections, nginx waits 75 s for each answer, and its free edition cannot ask `/healthz`.

**What was weighed.** None of these was run.

| option | why not |
| --- | --- |
| A timeout of 4 s for requests with no `wait` | A read is several requests, each of which may lose 4 s. And a busy mirror's slow answers would become errors. |
| `max_fails` | It counts the 503s on which nginx goes to the next mirror. In a halt all would be marked down, and the past with them. |
| `least_conn` | The sound mirrors hold the streams, so the paused one would get every new request. |
