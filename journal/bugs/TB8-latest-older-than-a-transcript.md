# TB8: The latest round could be older than a transcript that the client had given

**State:** fixed. **Found by:** a review. **Test:** `TestLatestIsNeverOlderThanATranscript`, `js/test/client.test.js`

**How it showed.** A tester read it in Go's code, and tests confirmed it in both languages. After the transcript of round 9, a server that was a round behind made `Latest` return round 8.

**Cause.** The client noted every round that it verified, except the one in a transcript.

**Fix.** It notes that one too. That costs nothing.

**Run.** Each test fails without the fix, and passes with it.

A second tester read whether a transcript's round can now leave as the latest without its comparison, and found no way.
