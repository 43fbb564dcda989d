# Q3: An idle TypeScript client answered before it had asked again for a lineage that it had missed

**State:** fixed. **Found by:** a review. **Test:** `holds its answer for a server that gave no lineage, when it is used again`

**How it showed.** The honest mirror failed the first comparison, and was well when the client was next used. That call still gave a forger's round.

**Cause.** The mirror was asked again only in the background.

**Fix.** By the rule of [T10](T10-lineages-compared-too-seldom.md), no comparison lasts over a minute, and answers wait for the next. It costs nothing more.

**Run.** The test fails on cf67b38. A tester found the same on real programs, as H2: 6 clients of 6 gave the forged round. With the fix, all 6 gave the true one.
