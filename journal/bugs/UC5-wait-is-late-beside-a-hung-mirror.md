# UC5: A wait after a break was late beside one hung mirror

**State:** fixed. **Found by:** a tester. **Test:** `TestAWaitAfterABreakGivesABadMirrorItsTimeBeforeTheRound`, `TestAWaitAfterABreakHearsAMirrorThatIsBackJustBeforeTheRound`, `js/test/streams.test.js`

**How it showed.** One mirror of three was paused. Clients that waited for a round every 8 s had it up to 0.8 s late, in Go and TypeScript.
With a list of two, the tests' simulated clock showed 2.5 to 2.7 s, and in Go also beside a dead mirror.

**Cause.** Since the fix of [XS4](XS4-failure-covers-later-reads.md), a call asks a mirror again whose question has failed. But it did so only once the round had come.
The hearing that a wait holds ahead still took the failed question for enough.

**Fix.** A wait applies the same rule ahead, from a few seconds before its round is due. It asks the unheard mirrors again, or holds a new hearing if the others are too few.
No mirror gets less time. A request that was put ahead and failed within 0.2 s is repeated when the round comes. Without that, the second test gets a forged round.
In the tester's script, the latest round went from 779 ms to 25 ms.

**Cost.** One more request for each such wait, to a mirror that refuses. A mirror that hangs, or whose word is needed for a majority, now has its time before the round, as in a new client's first wait.
If it returns after that, it is heard when the feeds dial it ([G3](G3-retired-keys.md)).

**What XS4 still costs.** The mirror's 0.75 s, or 2.5 s without a majority, run from the call. A wait that begins closer to its round than that is late by the rest, as a new client's is.
The mirror may have come back in the break, with the proof of a forgery, and an unused client sends nothing that could find out.

**Failed attempt.** Asking ahead was not enough if a hearing was renewed as the wait began. The round then had the oldest question put again, with the whole 0.75 s.
It now takes the one on which its call has spent that time, which gets 0.2 s.
