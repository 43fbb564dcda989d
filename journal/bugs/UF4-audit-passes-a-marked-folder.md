# UF4: An audit called a folder valid that its member had marked as forged

**State:** fixed. **Found by:** a review. **Test:** `TestAFolderThatItsMemberFoundForgedIsNotValid`

**How it showed.** A reviewer suspected it, and a test confirmed it. A data folder held the file `contradicted`, and `audit --dir` said `valid` and `all of it`.
A member leaves that file when more peers than can collude prove another history ([J9](J9-empty-mirror-first-lineage.md)). No member starts on such a folder, but a mirror does not look for the file.
If a stranger had only planted it, the member of an operator who took the folder would refuse to start, and raise a false alarm.

**Cause.** The audit ignored the marks, since they can only make a server more careful ([OP1](OP1-doctored-folder-called-valid.md)). But a history that retired keys have forged is valid in itself, so the mark is the only sign of it.

**Fix.** `audit --dir` refuses a folder with that file, with or without a range. The exit status is 2, since the mark proves nothing.

**Cost.** To study such a folder, one must audit a copy without the file.

**What it leaves.** Whoever hands over a forged folder can remove the mark, as OP1 says. A mirror's `unheard.json` is still ignored. It holds the word of one upstream, and stays in a sound folder after a lying upstream has been left out.

**What was run.** The test fails without the fix, and passes with it. It marks a sound folder, and no forged history was played.

A second tester marked a copy of a real mirror's folder. The audit refused it with status 2, also through a link, with a range and with `--genesis`.
