# OT2: A new unit lost the right to write on a second disk

**State:** fixed. **Found by:** a tester. **Test:** `cmd/tallyglass/testdata/setup_again.txt`

**How it showed.** After the changelog's upgrade, members with keys on a second disk ended with `read-only file system`.

**Cause.** `setup` granted only the folders on its command line.

**Fix.** It grants those of the resulting settings at every run, for members and mirrors, and follows links. It changes no owner through a link in the server's home, since the server could have made that.

**Cost.** None.
