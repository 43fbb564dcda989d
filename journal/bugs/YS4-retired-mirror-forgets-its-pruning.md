# YS4: A retired mirror said that it was still fetching shares that it had dropped

**State:** fixed. **Found by:** a tester. **Test:** `TestARetiredMirrorSaysThatDroppedSharesAreGone`

**How it showed.** A mirror with `keep-shares` gave 410 for old shares. Once retired, it gave 503 with "still fetching" for them, though it fetches nothing.

**Cause.** A store opens with nothing given up, so that an operator can change `keep-shares`. A running mirror then prunes again, but a retired one did not.

**Fix.** A retired mirror gives up what the store's index says was given up before, and no more. The tester's script then got 410 (one run).

**Cost.** None. A folder that an earlier release has served as retired has lost that number, and goes on giving 503.
