# S13: Upstreams that dropped claims kept draws out for many blocks

**State:** fixed. **Found by:** a tester. **Test:** `TestAClaimThatTwoBlocksHaveLeftOutGoesToEveryUpstream`

**How it showed.** Of a mirror's 40 upstreams, 39 gave rounds on time and dropped claims. After seven blocks, at most four of ten draws were registered.

**Cause.** For each block a claim went to the first upstream and to one other, so it could take 39 blocks to reach the honest one.

**Fix.** A claim that two blocks have left out goes to every live upstream.

**Cost.** Each upstream may get 32 more claims a block from each mirror. That bound keeps a flood at the mirror from becoming one upstream.

**Runs.** The test fails on the old code. In the scene `dropped-claims`, and in its control, all ten draws were registered.
