# DT1: Opening a backup destroyed the only whole copy of a batch

**State:** fixed. **Found by:** a tester. **Test:** `TestTheStampDecidesAmongCopiesOfABatch`; "restored backup" and "damaged files" in `lab/offices`

**How it showed.** A backup that deletes nothing held a short `waiting/X` and the whole `done/X`. An office opened it, and moved the short one over the other. No ticket of that batch had a receipt again.

**Cause.** In both languages the office took any final stamp for that of its own claim, and renamed over whatever was in `done`.

**Fix.** The office reads every copy of a batch, and the stamp decides: paths come from the first `count` draws of a copy that gives the registered root. No file is replaced,
and one is removed only if the retired copy begins with all of its bytes. A copy that does not give the claim stays in `waiting`, and its tickets get an error that names it.

The tester's leads had the same root, and went with it. A failed rename no longer hides a batch, since both folders are read. A damaged file no longer shuts the office.
If it is not registered yet, its sound draws keep their positions and are registered, with a zero leaf for each lost one.

**Cost.** `Prove` needs a mirror, and waits for the stamp, for a batch that it reads from the folder. No format has changed. [Keeping every ticket](../keeping-every-ticket.md) has the options and what is left.
