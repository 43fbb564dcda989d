# TG1b: A running office kept the old lookahead after a motion

**State:** fixed. **Found by:** a tester. **Test:** `TestARunningOfficeLearnsANewLookahead`; `js/test/folder.test.js`

**How it showed.** It was found by reading. After a motion, an office would cut its batches and close its tickets by the old lookahead until it was restarted.

**Cause.** Only the client's `Lookahead` fetches a motion's settings, and an office called it only when it opened.

**Fix.** In both languages the office calls it whenever it asks for the current round, which is about every 5 s while it sells.

**Cost.** The changes are fetched once for each handover.
