# SV3: One reader shut everybody out of a relay's past

**State:** fixed. **Found by:** a tester. **Test:** `TestARelaysPastOutlastsBadMirrorsAndReaders`

**How it showed.** One mirror of three hung, and a reader asked on 24 connections for shares that the others had dropped. Every old read from another network got 503.

**Cause.** Networks shared the places to wait in, but not the workers. A fetch held its worker for up to 10 s, and a wait ended after 2 s.

**Fix** (`httpd.YieldingQueue`). The workers are shared too. A request of the network that has the most is ended to make room, and whoever had joined its fetch takes that over.
Taking turns would not do, since no worker comes free in time. Nor would remembering denials, since there are many tiles to ask for.

**Cost.** The displaced request gets 503. As many networks as there are workers can still take them all, while a mirror hangs. A relay still says 503 for dropped shares, since an answer of history does not say why it is empty.
