# ZO1: A list too large to import was bound against its flags

**State:** fixed. **Found by:** a tester. **Tests:** `TestAListTooLargeToImportObeysEachFlagOrIsRefused`, `TestALargeListNeedsAYes`

**How it showed.** For a file of over 10,000,000 cells, `draw commit --format csv --weight-column tickets` bound one ticket each, and `--drop-row` dropped nobody. A terminal asked for no confirmation.

**Cause.** Such a file is bound as a plain list, and that path kept only the separator and the encoding.

**Fix.** Columns that are named by their titles go into the plan's layout. Any other flag is refused, unless the list as it is obeys it. A terminal confirms the count and the ends.

**Cost.** A script whose flag was ignored now fails, or binds what it asked for.
