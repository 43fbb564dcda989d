# AS5: TypeScript missed a conflict with a server that named no total

**State:** fixed. **Found by:** a review. **Test:** `stops at a shorter lineage that conflicts with its own, though that server names no total`

**How it showed.** Only in the test. A client held three handovers. A server held one other in place of the first, and had just restarted, so its answer had no `total`.
The client counted that server as compared, and went on. If the longer lineage is the forged one, that hides the forgery for a day.

**Cause.** The client asks from its own last handover, and steps back by `total` if the server has fewer. Since the fix for [D6](D6-old-folder-takes-back.md) there may be no total to step back by.

**Fix.** Such a server is read from its first handover, as the Go client reads it. That costs one more reading of its lineage.

**Runs.** The test fails without the fix. It was not tried on real processes.
Another tester found that both clients counted such a server as compared for a day ([BS2](BS2-no-total-counted-as-compared.md)).
