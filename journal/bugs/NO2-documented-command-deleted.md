# NO2: A command that the released manual names was deleted

**State:** fixed. **Found by:** a tester. **Test:** `TestScripts/node`

**How it showed.** After an upgrade from bd7d54a, `tallyglass node` was an unknown command, a section `[node]` stopped the member, and `TALLYGLASS_NODE_…` was ignored.

**Cause.** We had [deleted all former names](../what-went.md) as leftovers of versions that were never released. But the released glossary names that command, and nobody gains by losing it.

**Fix.** `node` is an alias of `member` again. The section, the variables, `--nodes` and `--cap` stay deleted, since bd7d54a's manual shows none of them and its programs write none. The changelog has their step.

**Cost.** The alias shows in the help.
