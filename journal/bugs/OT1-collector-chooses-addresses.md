# OT1: The collector could choose everybody's address

**State:** fixed. **Found by:** a tester. **Test:** `cmd/tallyglass/testdata/collector.txt`

**How it showed.** The collector put its own addresses in the signed cards, and forwarded the links. Fingerprints and chain hash were true. When it stopped forwarding, the beacon halted.

**Cause.** Nothing that operators compare covered the address.

**Fix.** The fingerprint of a ceremony's card covers it, and `sign` and `genesis` print it.

**Cost.** The fingerprint of an unused card of an earlier release must be posted again. No file changes.

**What lost.** A signature on the address would have to be optional for cards that are signed already, and the collector could then strip it.
