# UC6: Over HTTP/2, a feed that failed cut the client's own reads

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAFeedThatFailsCutsNoReadOnItsConnection`, `TestAFeedThatIsSilentCutsNoReadOnItsConnection`; `TestAFeedThatIsSilentFailsNoSlowRead` is expected to fail

**How it showed.** Behind nginx with `keepalive_requests 100`, about 1 read in 3,000 of a Go client that also watched failed with "client connection force closed" (P35).

**One cause.** When a feed's request failed, as after a GOAWAY, the client closed the whole connection while reads were being answered on it.

**Fix.** Such a connection takes no more requests, and is closed when its last has ended. If it has fallen silent, the reads whose answers have not begun are sent again on another.

**Cost.** It stays open for as long as those reads take.

**What is left.** A read that is sent again keeps its first deadline, so one whose answer takes seconds to begin can still fail.
The tester's script lost 3 of 15,480 reads while silent feeds still closed their connections, and that is not shown to be its cause. A like run lost none of 3,200 either way, which is too few to tell.

**Failed attempt.** Sparing the connection if its server had answered within 0.5 s left 4 failures in 14,880.
