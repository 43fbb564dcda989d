# B2: The Go client waited an hour to ask again for a lineage

**State:** fixed. **Found by:** a tester. **Test:** `TestAServerThatGaveNoLineageIsAskedAgainWithin90Seconds`

**How it showed.** The one honest mirror answered 503 for the first 3 s of a `tallyglass watch`, and the others held a retired committee's keys.
100 s later, 3 watches of 3 were still printing forged rounds.

**Cause.** A comparison that some mirror had missed was repeated after an hour. [T10](T10-lineages-compared-too-seldom.md) had mended this only in TypeScript.

**Fix.** A mirror that failed is asked again within a minute, as is every mirror whose rounds the client does not get. Until it replies the client can
still be fooled, which is the open part of [G3](G3-retired-keys.md).

**Cost.** A client that is in use dials each mirror that has given no lineage about once a minute.

**Run.** The test fails without the fix. With real programs, all 3 watches then stopped within the 100 s.
