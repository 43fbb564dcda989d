# DT4: Go and Node could not take over each other's folder

**State:** fixed. **Found by:** two testers, one of whom called it PU2. **Test:** every case in `lab/offices`; `TestReleasedFoldersGiveTheSameReceipts`

**How it showed.** Node could not open a folder that Go had ever used, nor Go one in which Node had been killed. Their waiting tickets were not registered.

**Cause.** Go kept a file named `lock`, and Node a folder of that name.

**Fix.** Both [lock the file](DT3-paused-node-office.md). If it is a folder, either waits out the old lease of 10 s, refuses if the folder is touched meanwhile, and otherwise removes it.

**Cost.** A second office is refused after 2 s, and not at once, so that the first has time to end. An old Node office that is paused cannot be told from a dead one, so stop it before the upgrade.
