# UC6: Over HTTP/2, a feed that failed cut the client's own reads

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAFeedThatFailsCutsNoReadOnItsConnection`; `TestAFeedThatIsSilentCutsNoReadOnItsConnection` is expected to fail

**How it showed.** Behind nginx with `keepalive_requests 100`, about 1 read in 3,000 of a Go client that also watched failed with "client connection force closed" (P35).

**One cause.** When a feed's request failed, as after a GOAWAY, the client closed the whole connection while reads were being answered on it.

**Fix.** Such a connection takes no more requests, and is closed when its last has ended. One that has fallen silent is still closed at once.

**Cost.** It stays open for as long as those reads take.

**What is left.** The tester's script still fails, with 3 of 15,480 reads. A feed that the client gives up as silent still cuts reads, but that is not shown to be the script's cause.

**Failed attempt.** Sparing the connection if its server had answered within 0.5 s left 4 failures in 14,880.
