# L3: Three of eight mirrors that hold rounds back delay a crowd for 5.7 s

**State:** open. **Found by:** a review. **Test:** `TestThreeOfEightMirrorsThatWithholdDelayNoClient`

**How it shows.** The simulation `three-withhold` had been eased from 8 mirrors to 16. With 8, the longest wait is 5.7 s.

**Cause.** That of G8: a client whose two streams are withheld must search.

**What it takes.** The new design that G8 needs. No fix was tried.

**Run.** The scenario is back with its old limits, and is expected to fail. Its seed is fixed. `readers-lose-one` and
`TestAServerCannotTeachAClientToWait` are back in their old forms too, and pass.
