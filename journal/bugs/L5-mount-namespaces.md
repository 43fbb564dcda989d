# L5: Another program's mount namespace failed CI's disk scenarios

**State:** fixed. **Found by:** a review. **Test:** `.ci/run namespaces`

**How it showed.** `power-cut` failed with `unlinkat …/canary: input/output error`, while the promise check ran on the same machine.

**The cause.** A new mount namespace copies every mount that it can see. The scenario's `umount` then no longer releases its volume, which stays failed.

**The fix.** `.ci/run` plays scenarios in a mount namespace of their own. Whoever plays a disk scenario by hand should put `unshare --mount` before it.

The stage `namespaces` plays `failing-disk` while another program makes a namespace. It failed with that same error without the fix, and passed with it. It adds a minute to stages that mostly wait.
