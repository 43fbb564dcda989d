# YS1: A mirror that lacked the genesis kept its callers waiting

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorThatLacksTheGenesisKeepsNoReaderWaiting`

**How it showed.** One of three mirrors behind nginx started on an empty folder, and reached no upstream. Every third request hung, and watchers were 28 s late in a fault of 30 s.

**Cause.** Its port was open, but nothing accepted connections until it had the genesis.

**Fix.** After 2 s without the genesis, a mirror or relay closes each connection at once, so a proxy goes on to the next. The tester's script then had no request hang (one run).
A 503 would say more. But it needs a second HTTP server with TLS, and every caller already knows what to do with a mirror that is down.

**Cost.** A caller that comes while the genesis takes over 2 s must ask again. One that comes sooner still waits, so a script can start a mirror and use it at once.
