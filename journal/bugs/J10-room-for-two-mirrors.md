# J10: Strangers in 39 networks left a member's public port room for two mirrors

**State:** fixed. **Found by:** a review. **Test:** `TestWhatAMirrorNeedsToKeepUpIsServedThoughEveryPlaceIsTaken`

This admission is a case of [S6](S6-full-port.md), which a tester showed on real processes, and which was fixed there. What a mirror needs in order to keep up no longer takes a place at all,
so the number of places that strangers leave does not matter to it. The test has every place taken. The guide no longer has the warning, and nothing more was changed here.
