# NR4: A mirror with a hung disk kept compact streams alive, and blamed the beacon

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorWhoseCopyingHangsLearnsThatItIsBehind`

**How it showed.** Its syncs did not return. Forty rounds behind, it still repeated an old round on compact streams, and logged that the beacon had halted.

**Cause.** One loop both asked an upstream for its newest round and copied that. The copy waited for the disk, so the mirror never learnt how far behind it was.

**Fix.** Each has a loop of its own. A mirror that knows of a newer round now logs that it stores none, and not a halt.

**Cost.** One more goroutine for each upstream.
