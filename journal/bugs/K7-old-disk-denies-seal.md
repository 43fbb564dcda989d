# K7: A member on an old disk denied a seal that it had served

**State:** fixed. **Found by:** a tester. **Test:** `TestAServerOnAnOldDiskDeniesNoBlock`

**How it showed.** A member was restarted on folders that were 25 s old. For up to 0.6 s it answered 404 for a seal of coming rounds that it had served before.

**Cause.** The server asked only whether it had caught up with the rounds. Blocks are agreed long before their rounds, so it could be on time and still lack one.

**Fix.** It is that of [S1](S1-one-word.md): a server answers 503 for any block that could have been certified before it started. It has no cost beyond that.

**What was run.** With that fix, the tester's script was sound: four restarts gave only 503 and then 200. Its control was not run.
