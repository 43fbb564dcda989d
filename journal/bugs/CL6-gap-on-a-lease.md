# CL6: A gap that datagrams could not mend took 6 s for each round

**State:** fixed. **Found by:** a tester. **Test:** `TestAGapThatDatagramsCannotMendIsReadAtOnce`

**How it showed.** On a network that drops long datagrams, a watch had 6 to 9 s without a round after a sleep.

**Cause.** The two vain tries were counted anew for each round, and HTTP then read only that one.

**Fix.** They are counted since the last answer, and HTTP reads the whole gap. The script's longest gap is now 2.1 s.

**Cost.** One request for each missing round, at once.
