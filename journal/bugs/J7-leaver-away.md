# J7: A leaver that was away for 192 rounds never erased its keys

**State:** fixed. **Found by:** a review. **Test:** `TestALeaverThatWasDownErasesItsKeysAndStops`

This admission is [C5](C5-leaver-keeps-keys.md), which a tester showed on real processes, and which was fixed there: a leaver that has no links calls for the rounds that it lacks.

The same row said that a valid motion can halt the beacon for good. That is [C2](C2-motion-without-a-quorum.md), which says what is left of it. Nothing more was changed here.
