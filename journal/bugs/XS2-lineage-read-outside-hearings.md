# XS2: An upstream made a mirror read the whole lineage every second

**State:** fixed. **Found by:** a tester. **Test:** `TestCopiesOfALineageAreBoundedOutsideHearingsToo`

**How it showed.** With 18 handovers, a real mirror read 1,013 MB in 30 s from one upstream with no key. That gave one handover a page, with 2 MB of spaces after it. The attack of [DR2](DR2-padded-lineages.md) itself had fallen from 107 MB to 9.

**Cause.** Only hearings charged for pages that were read again, and a mirror also compares lineages outside them. Spaces in the JSON were free too.

**Fix.** `fetch.Fetcher.admit` charges the same account. A page that is over twice as long as its handovers need is refused.

**Cost.** An honest upstream that is several pages behind is compared less often. A hostile one can still send one page of junk for each request.
