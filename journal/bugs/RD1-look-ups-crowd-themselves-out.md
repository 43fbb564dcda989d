# RD1: A burst of look-ups of old draws failed at a good and idle mirror

**State:** fixed. **Found by:** a tester. **Test:** `TestABurstOfLookUpsDoesNotCrowdItselfOutOfTheGoodServer`, `TestAMirrorLetsTheSearchesOfManyProgramsWait`, `js/test/registry.test.js`

**How it showed.** A program looked up 100 old draws at once. In TypeScript, 18 to 33 failed with 503. Beside a mirror that repeated old answers, up to 39 came back as pending, and in Go up to 32 (P55).

**Cause.** A mirror had 16 places for searches, and refused the next at once. TypeScript sent it up to 64, and Go any number. A client that the good mirror had refused was left with the liar's old stamp.

**Fix.** Both clients send a server at most eight look-ups at a time. The others wait for as long as that server answers, and give up if it is silent.
A mirror now has 1,024 places for searches, as it has for recent draws, so that several such programs fit. The order of [W7](W7-old-look-ups.md) is unchanged, and a member keeps its 16 places.

**Cost.** A burst of look-ups takes a round trip for every eight. In TypeScript, other reads wait at a server while eight look-ups are under way there. A mirror that answers slowly draws out a burst of look-ups whose draws are really pending, since those need its word.
In a flood, a mirror holds up to 1,024 searches for 2 s each, where it refused them at once.

**What stays.** A search that has waited 2 s is still refused. If no other mirror has the final stamp, the answer is then pending as of a past time, as it is if the good mirror is down.

**Runs.** The three tests fail on the old code. In the tester's script, at a period of 250 ms, every burst found all 100 draws: six in TypeScript, six in Go, and one of commands.
The two tests of floods fill a queue of 16 places, as before. No flood was sent to one of 1,024.

A second tester flooded the 1,024 places from 200 networks, and the draw was found each time, but other reads waited behind look-ups ([RE1](RE1-reads-wait-behind-look-ups.md)), and a flood from the reader's own network hid the draw ([RE3](RE3-flood-hides-old-draws.md)).
