# OT10: On older settings, a new address left the port as it was

**State:** fixed. **Found by:** a tester. **Test:** `cmd/tallyglass/testdata/setup_again.txt`

**How it showed.** The member announced its new port, and listened at 7400.

**Cause.** The default of `listen` was taken for the operator's choice.

**Fix.** It follows the address whenever the settings do not set it.

**Cost.** None.
