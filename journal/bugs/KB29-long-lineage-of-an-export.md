# KB29: Clients could not read a lineage of over 2 MiB from an export

**State:** fixed. **Found by:** a developer. **Test:** `TestAnExportsHandoversAreReadSinglyIfItsLineageIsTooLong`, `js/test/handovers.test.js`

**How it showed.** It was [calculated](../exports.md). After some thousands of handovers, which colluders can bring about, no round that needs one could be read from an export.

**Cause.** A web server ignores the query, so an export's lineage has no pages, and clients bound each answer.

**Fix.** After a lineage that is too long, both clients read the export's index, and then its files of single handovers, four at a time. Those confirm nothing in a hearing, like the whole.
The format is the same, so existing exports work. The tests stand an oversized file in for the thousands of handovers.

**Cost.** Each reading of such a lineage wastes 2 MiB, and a new client makes one request for each handover.
