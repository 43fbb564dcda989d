# UD7: After a restore over a running office, the spare stayed short

**State:** fixed. **Found by:** a tester. **Tests:** `TestASpareIsMendedWithItsFile`, `js/test/folder.test.js`

**How it showed.** A later copy of the running office lacked tickets, as in [TO2](TO2-live-copy-misses-a-batch.md).

**Cause.** The restore parted the batch's two names, and the office mended only one.

**Fix.** In both languages, the spare gets whatever it lacks at each write, at the cut, at the stamp, and when an office takes the batch up.

**Cost.** That of TO2.
