# OT6: `health` and `status` passed another chain's server

**State:** fixed. **Found by:** a tester. **Test:** `TestHealthAndStatusPassNoServerOfAnotherChain`

**How it showed.** A mirror for draws could not start, since the beacon's had its port. Both commands passed with its settings.

**Cause.** They asked a port, and never whose it was.

**Fix.** Both compare the chain with that of the settings, unless `--url` names the server.

**Cost.** `health` makes a second request.
