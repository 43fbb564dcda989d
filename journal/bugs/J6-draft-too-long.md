# J6: After 6,000 handovers no motion could be drafted

**State:** not a bug. **Found by:** a review. **Test:** `TestADraftHasRoomForTwentyYearsOfColludersHandovers`

**What was admitted.** A draft holds the lineage, and might take only 16 MiB. So colluders who renew all the time could not be removed after about 6,000 handovers.

**Why it is false.** The bound was raised to 128 MiB when [long lineages](../long-lineages.md) were measured. Colluders add 1.7 MB a year, so that is over 70 years. The admission was out of date, and the bound had no test.

**What was run.** The new test signs a draft as long as twenty years of such handovers would make it, with blanks in their place. It passes, and fails with the old bound.

A second tester checked this verdict by reading, and agrees.
