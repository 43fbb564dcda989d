# R10: With three bad mirrors, a TypeScript read takes over 5 s

**State:** fixed in part. **Found by:** the promise check. **Test:** `a new watcher's read takes at most 5 s, though three servers of six ignore reads`, which is expected to fail

**How it showed.** Reads queued for 5 to 10 s, with one bad mirror or none. [T8](T8-reads-queue.md) has that cause and its fix.

**What is left.** While three mirrors of six hung or held rounds back, 15 of 20,998 reads in the promise check still took over 5 s, and up to 7.1 s. The slowest of each case gave the right round.
A client that also waits gives silent servers up to 3 s before each wave of further requests, and a read may have waited 2 s in line before that.

**Why it is open.** The Go client now sends a read to every mirror after 2.5 s. Here that would not be enough while reads wait in line, and a test demands that servers which
all take 3 s are asked only once. The rules for reads must be redone together with those for streams ([G8](G8-two-streams.md)). That was not tried.
