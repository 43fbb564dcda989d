# L6: Three tests failed by chance

**State:** fixed. **Found by:** a review. **Test:** `TestSharesAreSentAgainOnANewLink`, `TestStatusAndMetricsFollowAMemberThroughLossAndResumption`, and the live tests of `js`

**How it showed.** Two tests of `internal/member` failed in three of three runs on a crowded core. A live test of the TypeScript client once asked for a closing time that ended in 59.999 s.

**The cause.** Both Go tests waited until agreement had outrun a period of 80 ms, which on a crowded core it never does. And `lastMinute` read the clock twice.

**The fix.** The first test now holds shares back until enough rounds are sealed. The second's demand for rounds that are sealed ahead has moved to `TestAReaderMakesAQuietMemberActive`, whose rounds are sealed beforehand.
Members also get ports that no outgoing connection can take. `lastMinute` reads the clock once. No limit changed, and the product was not at fault.

A second tester took the sending on a new link out of the product, and the first test failed twice in two runs, as it should.
