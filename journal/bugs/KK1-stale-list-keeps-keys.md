# KK1: A list of peers with many leavers kept retired keys from being erased

**State:** fixed. **Found by:** CI. **Test:** `TestDoubtedKeysAreErasedOnlyOnceEnoughPeersShowTheirRemoval`, `TestTheWordOfWitnessesOutlastsTheDataFolder`, `TestPeersThatHaveGoneKeepNoLaterHandoverFromBeingCompared`, and the scenarios `handover-amnesia` and `handover-wipe`

**How it showed.** After the fix of [AQ3](AQ3-forged-removal-erases-keys.md), both scenarios failed at 7 members and seed 1, since an erasure did not come in time (P63).
In the first, a leaver had come back on an empty disk. Its list had 14 names, of which three had left and three were newcomers that had never run. In the second, three of a list of seven had left.

**Cause.** The keys waited for all but f of the list to agree, and a list may name any number who are not members.
For the same reason the comparison of the lineage never ended. It asked each peer until that had answered once, so whatever the member took later was never compared with those that were alive.

**Fix** (`member.Services.hearWitnesses`). While its lineage is in doubt, a member asks everybody for the very handover that retired its keys, and erases them only once f + 2 have shown it. A peer that is behind shows nothing.
That is f + 1 besides the member, which its own list names too. f is that of the largest committee in the lineage, which a forgery cannot lower, or that of the list if it is larger, since the true committee may have grown.
The member asks as soon as it knows the handover, while the leavers still run. It notes the new committee's ID in the file `witnessed` beside its keys, so that the loss of its data does not make it ask again.
If all but f of the list agree, the doubt ends, and the keys are erased as before.

A comparison that is still open now asks those who have agreed again after each new doubt (`member.Services.compareAtEachDoubt`).

**What was tried first.** 2f + 1 witnesses, who were asked only once the keys were spent, would also have borne other fooled members. `handover-wipe` failed with that rule,
since a first member's list of seven had only four who still ran, and one of those was about to leave.

**Cost.** One more call to each peer, and one more file. A member still keeps its keys if no more than f others of its list are alive when it first asks, until its operator brings the list up to date.
It then sees just what a member would that f colluders had fooled. With a third of the list dead, the mark `unconfirmed` stays, and each dead name is called about every 5 s. Otherwise the mark only makes later erasures wait for witnesses.

**What is left.** A second fooled member serves the forged handover, and so counts as one of the f. Beside f colluders it can have keys erased, unless f + 1 honest peers are heard first.
If all of those have seats, f + 2 members are then off the true chain, which is more than may fail. But a listed leaver or newcomer can be fooled too, so [KL2](KL2-one-address-two-witnesses.md) keeps the case open.
A member in doubt cannot simply refuse to be a witness. After a restart of all with stale lists, all are in doubt for good, and nobody would erase any keys.

**What was run.** With the fix, both scenarios passed once each at 7 members and seed 1. Their victims depend on timing, and were not those of the failed runs.
With the first rule, a run of `handover-amnesia` that shared two full cores with another cluster missed a vote, before any keys were due to be erased.

A second tester showed a forged removal to real members, and the rule held with lists of seven and of five, but not with a list of four ([KL1](KL1-short-list-confirms-a-removal.md)), or with one address under two names ([KL2](KL2-one-address-two-witnesses.md)).

With the later fixes merged, all 95 scenarios passed at 7 members, and these two passed once more after KL1's fix.
