# BS2: A server that named no total counted as compared for a day

**State:** fixed. **Found by:** a tester. **Test:** `TestAServerThatNamedNoTotalIsAskedAgain`, `asks again within 90 s if the honest server named no total at first`

**How it showed.** A TypeScript client started while its mirror, on a folder from before a handover, named no `total`. The mirror caught up, and 90 s later by its clock the client still knew only the retired committee.
Had the mirror been down instead, the client would have learned the handover. In the tests, both clients therefore went on giving rounds that were forged with the retired keys.

**Cause.** Since the fix for [D6](D6-old-folder-takes-back.md), a server that may lack handovers answers without a total. Both clients took any valid answer for a comparison.

**Fix.** Such a server is asked again as soon as one that failed, after about a minute. A Go client that has been idle for longer waits for that before it answers. What it gave is kept. Until then, [G3](G3-retired-keys.md) applies.

**Cost.** A client that meets a server just after that has started compares once more.

**What was run.** Both tests were seen to fail without the fix. On real processes the TypeScript client missed the handover once before the fix, and learned it once after it. The control passed both times. The Go client was tried only in its test.
