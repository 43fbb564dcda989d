# ZF1: With a long list, TypeScript asked its last mirrors for a stamp minutes late

**State:** fixed. **Found by:** a review. **Test:** `asks each server of a long list for a final stamp as often as each of eight`

**How it showed.** `register` and `finalStamp` asked one mirror after another, 5 s apart. With 47 mirrors, the only good one could be asked after 230 s, and then every 235 s (calculated).
A mirror that had failed to take a claim got it again only after a block.

**Cause.** The pause did not depend on the list's length. Go asks all its mirrors several times in a block.

**Fix.** A list of any length is gone through as soon as one of eight, which is within 40 s.

**Cost.** Each mirror of a longer list gets as many look-ups as one of eight does.
