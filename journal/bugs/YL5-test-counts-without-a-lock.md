# YL5: A test counted requests without a lock

**State:** fixed. **Found by:** a review. **Test:** `TestRegisterSendsOnceABlockFromWhenTheWindowNears`

**How it showed.** We repeated the client's tests under the race detector, and this one failed in 2 runs of 115.

**Cause.** Its mock server appended to a list that the test then read. Only the fake clock put the two in order.

**Fix.** The count is atomic, and must still be four. It then passed 241 times of 241. The product is unchanged.
