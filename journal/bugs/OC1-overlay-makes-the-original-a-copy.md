# OC1: On an overlay file system, an office in Go took its own folder for a copy

**State:** fixed, and never released. **Found by:** a tester. **Test:** `TestAFolderInAnOverlaysLowerLayerStaysTheOriginal`

**How it showed.** A folder of `e9cccf82` lay in the lower layer, as in a container's image. The new relay sold, but never registered the batch that it found, and called the folder a copy at its next start.
`ticket take-over` there reported success, and left a copy. It showed in four runs of four, and in none of four with Node.

**Cause.** The first write copies a folder to the upper layer, where it has a new birth. That write was the mark itself, which so named the old birth. Node opens the file `lock` for writing first, and Go only read it.

**Fix.** Go opens that file for writing too, before it locks the folder. It goes on if it cannot, so a read-only folder still gives receipts.
