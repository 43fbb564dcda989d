# J3: A server that starts in a halt answers 503 for the latest round and for pending draws

**State:** not a bug. **Found by:** a review. **Test:** `TestNoWordMakesAServerTakeBackARound`, `TestAServerOnAnOldDiskDoesNotCallADrawPending`

**What was admitted.** In a halt, one colluder could make a restarted member answer 503 for `latest`. And a server that starts while agreement has stopped answers 503 for every pending draw.

**Why that is right.** It no longer takes a colluder: every server that starts in a halt does so. It cannot know whether its folder is old, and no number of others can tell it ([S1](S1-one-word.md), [K1](K1-two-empty-disks-in-a-halt.md)).
To answer would be to risk taking back a round or a registration, and both of those bugs did. The promise (P26) is that the past is served, and numbered rounds are. So are final stamps, for draws whose round is overdue since [E3](E3-draw-hidden-in-a-halt.md).

Nothing was changed here. The tests, which existed, demand the 503.

A second tester checked this verdict by reading, and agrees.
