# M5: The scenario quiet-pause asked larger committees for what the protocol forbids

**State:** fixed. **Found by:** a tester. **Test:** `TestQuietPauseStopsTheOpenersOfARoundThatIsStillToCome`, and the scenario `quiet-pause`

**How it showed.** At 31 members the scenario failed, because members without readers did not turn quiet within 20 rounds of the pause.

**The cause** was in the test. A round that nobody announces keeps every member active for 16 more (rule 27). The scenario pauses the openers of as many rounds as f allows.
That is one round at 7 members, seven at 31 and nine at 120, but the deadline was the same for all.

**The fix.** The 20 rounds now count from the last round that only paused members were to open, if that is later. A round excuses nothing if it comes after the members should
have been quiet, or if its openers have lost their links by then. At 7 and 9 members the deadline is where it was.

**A late round before the pause** also keeps members active. The scenario then paused the openers of round 8 after that round had passed, and showed nothing. It now chooses the round and its victims once the members are quiet.
That is still round 8 if they are quiet in time. Members that are not quiet within the first 20 rounds still fail the run, on purpose: with no fault made, that takes a round which is most of a second late, or a bug.

**What was run.** It passed once each at 7, 9 and 31 members. The failure of the old form at 31 is the tester's run, and was not repeated. It has not been run at 120.
The choice of a later round has only its unit test, which fails without it. With that change the scenario passed once more at 7 members.

A second tester compared the scenario with its old form, and found no limit eased.
