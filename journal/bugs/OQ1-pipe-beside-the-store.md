# OQ1: `audit` vouched for a folder with a pipe or a link beside its store

**State:** fixed. **Found by:** a tester. **Test:** `TestAFolderIsNotValidIfAServerCouldFindAForgeryInIt`

**How it showed.** Somebody else's folder had a named pipe as its `unheard.json`. `audit --dir` said `valid` and `all of it`. A mirror on that folder then served nothing,
and did not end on SIGTERM. A link in place of `evidence` passed too. No wrong value was served.

**Cause.** [OP1](OP1-doctored-folder-called-valid.md) refused links and pipes only inside `store`, but a server also reads the files beside it.

**Fix.** An audit of a whole folder refuses them anywhere in it. It passes over `lost+found`, which only root can read and no server does. `--dir` itself may still be a link.

**Cost.** An honest folder gets exit status 2 if it holds a link, or a folder that cannot be read, beside its store.

**What was run.** The test's two new cases fail without the fix. On real processes the pipe was seen twice, and is now refused. The folders of three members that were killed just after a handover are still valid.

A second tester had three pipes and a link beside the store refused. A folder named `genesis.json.tmp` and an `unheard.json` of 6 GiB still passed the audit,
and a mirror then ended at its start, in the second case under a limit of 4 GiB on its memory.
