# AT7: The mark of an open bug could hide a data race

**State:** fixed. **Found by:** a review. **Test:** `TestAMarkedTestIsGreenOnlyWhileItsBugShows`

`known.Bug` plays a test in another process, and passed if that failed with the expected symptom. A report of the race detector in the same output
would have gone unseen. This was found by reading. The mark now fails on such a report, and the test's new case fails without that.
