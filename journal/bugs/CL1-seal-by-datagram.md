# CL1: A Go client with one mirror hung on a seal that came by datagram

**State:** fixed. **Found by:** a tester. **Test:** `TestALoneMirrorConfirmsASealThatCameByDatagram`

**How it showed.** `watch --confirmations 1` printed no more rounds, and `Get` of a draw's round never returned.

**Cause.** A lone server was asked for no pins, since giving a seal confirms it. But a datagram confirms nothing.

**Fix.** Once a seal has come by datagram, a lone server is asked for pins too. The tester's script now passes.

**Cost.** Those questions are a little longer.
