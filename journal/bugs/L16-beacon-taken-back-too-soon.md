# L16: A test took the beacon back before every mirror had seen its round

**State:** fixed. **Found by:** a tester. **Test:** `TestALateBeaconStartsNoStampede`

**How it showed.** The case "however many reads are refused" failed once, with "mirror 0 was dialled 3 times".

**The cause** was in the test. As soon as the client had round 8, it put every mirror back by an hour. That was the very instant at which the other mirrors' streams looked for round 8, and the scheduler chose which came first.
A mirror that lost never gave a round which the client had, so the client rightly dialled it again. If all nine lost, one was dialled three times.

**The fix.** The test waits until all else in that instant has happened. No limit, time or load has changed.

**Runs.** With all nine made to lose, the case failed 60 times of 60 with that message. Left to chance, it did not fail in 1,200 runs, but in 4 of the 300 that were traced some mirror was dialled twice.
With the fix, none was dialled twice in 900 runs.
A second tester read the change, and found the test as strict, since the wait lets no time pass.
