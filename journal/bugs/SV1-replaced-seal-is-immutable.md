# SV1: After a resume, a server gave the replaced seal as immutable

**State:** fixed. **Found by:** a tester. **Test:** `TestNothingOfAReplacedSealIsKeptOrCalledImmutable`, `TestATileFollowsAReplacedSeal`, `TestAReplacedSealIsNotKeptThoughItIsNotTheNewest`

**How it showed.** A reader asked a mirror for its newest seal. The members then lost the next block, and were resumed. The mirror's store took the new seal, but readers still got the old one, to keep for a year.

**Cause.** Rendered bodies were kept by number alone. Three twins were found by reading, in members, mirrors and relays alike.

- Tiles, transcripts and rounds were kept so too, with the old seal's certificates. So were the seals for leases, but for the newest.
- A block counted as settled once the head was past its first round. But a head can skip ahead, before the store has heard of the resume. The old seal and shares were then immutable with no cache at all.
- A round was always immutable, though the next block picks its certificate.

**Fix** (`internal/api/final.go`). The store counts the seals that it drops, and nothing that was rendered under an earlier count is sent. A block is settled only if its seal is held too.
A round, range or transcript is immutable only once the next block's seal is held.

**Cost.** A read of a round makes one more look at the store's index. While agreement has stalled, caches pass on the reads of the last sealed block. A relay marks the last block of an old tile as immutable only while it holds the next tile.
A round does not wait for the next block to be *settled*, as a seal does, or no cache could keep a live round. So if every server loses a block that was sealed, a cache may keep an earlier round with another certificate. Its value is the same.
