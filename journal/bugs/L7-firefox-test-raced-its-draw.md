# L7: Two tests of the page raced their own draws

**State:** fixed. **Found by:** a tester. **Test:** `takes a newcomer from a spreadsheet to a printed record, by keyboard alone`, `keeps a list private, with one file of proofs`

**How it showed.** On busy cores, a test in Firefox failed now and then.

**The cause.** Each of the two set its draw 25 or 30 s ahead, and then expected to see what the page shows before a draw. A slow browser got there after the result. The page was right.

**The fix.** The tests' proxy holds the draw's round back, and the countdown stops short, until the test has looked. They keep their times and all that they demand.

**What was run.** With a pause of 35 s put before the entrant's visit, in Firefox, both old tests failed and both new ones passed.

A second tester compared the old tests with the new, and found every demand and time kept.
