# B4: The page saved a public and a private link under one name

**State:** fixed. **Found by:** a tester. **Test:** `a private draw's link is not saved under the name of one that shows the entrants`

**How it showed.** An organiser made a draw as Public, and then again as Private with the same title. Both links were saved as `NAME-link.txt`. A browser
numbers the second file, so the one that the guide names held every entrant's name.

**Cause.** The file's name came from the title alone.

**Fix.** A private draw's link is saved as `NAME-link-without-names.txt`.

**Cost.** None.

**Run.** The test drives the built page at a real mirror. It fails without the fix, and passes with it.
