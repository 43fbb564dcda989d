# PH2: An item of a sample's extension "was not drawn"

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/given.test.js`

**How it showed.** With the extended receipt added before the first, the page was green, and denied an item that was drawn.

**Cause.** The last receipt gave the result. Likewise the first file that failed gave the verdict, so an amber one could hide a red one.

**Fix.** The worker sorts the files by their bytes as it reads them, so no later step knows their order. The longest sample counts, and a false list outranks one that cannot be judged.

**Cost.** Of two files that contradict each other, neither is named as the false one.
