# TP2: A relay took over 5 s to start if its first mirrors hung

**State:** fixed. **Found by:** a tester. **Test:** `TestUpstreamsThatHangLeaveTimeToStartWithinFiveSeconds`

**How it showed.** It took 5.1 s with the first 4 of 9 hung, and 6.1 s with 9 of 19 (P100).

**Cause.** It asked for the genesis in the list's order, and doubled the number that it asked only once a second. Silent upstreams then get 2 s more to tell their newest round.

**Fix.** Mirrors and relays double it every 250 ms. With 9 of 19 hung, six starts took 3.1 to 3.5 s.

**Cost.** An upstream that takes over 250 ms has the genesis fetched from others too.
