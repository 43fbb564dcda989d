# PR6: A mirror with no round passed HAProxy's health check

**State:** fixed. **Found by:** a tester. **Test:** `TestABalancersCheckCanFailAndAPreflightCannot`

**How it showed.** With `option httpchk /healthz`, an empty mirror stayed in use, and half of all reads got 503.

**Cause.** HAProxy asks with OPTIONS, and every OPTIONS was answered as a browser's preflight.

**Fix.** At `/healthz`, only a real preflight is. [The journal](../fair-to-the-last-piece.md#a-health-check-can-fail) has the options.
