# Q6: Retired keys can forge a round of their own time, beside prompt honest mirrors

**State:** open. **Found by:** a review. **Test:** `TestRetiredKeysForgeNoRoundOfTheirOwnTime`

**How it shows.** A client knows of every handover, and reads an old round from a mirror that holds a quorum of the keys of that round's committee. It accepts a block that the committee never decided on.
The test shows a false header in Go. The same keys can choose the value, and TypeScript makes the same checks.

**Cause.** A round and its seal are judged by their committee's certificates alone. The lineage has no hash by which one old block could be checked without all those after it, so the defences of [G3](G3-retired-keys.md) do not apply. Nor does `WithCommittee`.
It takes the failure of the assumption that 40 members erase their old keys, and does not touch the rounds of the committee that is in office.

**What could end it.** Neither was tried. A client could fetch the seal of each such block from all its mirrors, and stop if two differ. That multiplies the reads of the past by the length of the list, and keeps G3's limit on slow mirrors.
Or each handover could commit to a tree of the old committee's blocks, which changes the format of headers and of every old round's proof.
