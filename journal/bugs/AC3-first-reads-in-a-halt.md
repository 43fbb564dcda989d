# AC3: A Go client's first reads in a halt took 4 s, and a test had been eased to allow it

**State:** fixed. **Found by:** a tester. **Test:** `TestAClientsFirstReadsInAHaltDoNotWaitForItsStreams`

**How it showed.** The test that the fix of [R13](R13-stuck-stream-speaks.md) put in the place of another kept its limit of 3 s, but had the client read once before the halt.
With the old test's workload, up to three calls of `Latest` in a row took 4 s. This was shown on a fake clock only.

**The cause.** A client that has never read makes long requests for streams. Its first reads waited for checks that could not come until those had ended, and then dialled after all.

**The fix.** A read does not wait for such a stream, unless its request has only one event to go. The old test is back with its workload and its 3 s. It now allows one request at each mirror for a read, as R13 demands.

**The cost.** A client whose first read comes in a halt dials its mirrors at once, and not after 4 s. So does one that only asks for the transcript of an overdue round.

**Run.** The test fails without the fix, and passed 25 runs of 25 with it.

For another tester, three real clients' first calls of `Latest` in a halt took at most 2.5 s.
