# CO2: One bad bit in the book of addresses took a member out

**State:** fixed. **Found by:** a tester. **Test:** `TestABadBitInEitherCopyOfTheBookCostsNoAddress`

**How it showed.** Three of five real members moved, and all learned that. One bit of one member's `keys/addresses` was flipped. After a restart, it was still behind three minutes later (P16, P18).

**Cause.** A damaged book counted as empty, "since the members say it all again". They do, but adopting what they say takes a hearing, which needs the addresses that were lost. So the book cannot be fetched again, and yet it had one copy.

**Fix.** It has two, `addresses` and `addresses.2`. A start reads the first that is sound, and once a minute the member rewrites any that differs from what it holds.

We did not take the tester's other suggestion, to ask a listed peer over its link. That would let stolen keys answer for a listed address, which is the one thing that hearings rely on.

**Cost.** One more file, and two small reads a minute. The first copy is where earlier releases keep theirs, so they can still be gone back to.
