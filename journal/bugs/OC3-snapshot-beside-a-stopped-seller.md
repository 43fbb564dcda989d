# OC3: A snapshot that is opened beside a stopped seller withholds later sales

**State:** open. **Found by:** a review. **Test:** `TestASnapshotBesideAStoppedSellerWithholdsNothing`, which is expected to fail

**How it shows.** A disk's snapshot has a batch that was still selling. An office is opened on it, and the seller is stopped, cut off or slow for the next four blocks. The short claim comes first, and that batch's later tickets are withheld for good.
A copy that lacks the file `original-…` does the same, and a clone of a running machine does not even wait.

**Cause.** A snapshot looks just like the disk after a power cut, where the office must register by itself.

**What holds.** Other batches, and those of a healthy seller, lose nothing. `ticket check` is safe on any snapshot. [Copies of an office's folder](../copies-of-an-office.md) has the options.
