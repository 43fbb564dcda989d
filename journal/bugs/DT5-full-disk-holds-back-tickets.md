# DT5: One failed sale held back the tickets that were saved

**State:** fixed. **Found by:** a tester. **Test:** "full disk" and "failed writes" in `lab/offices`; `guide_tickets.txt`

**How it showed.** Five tickets were sold, and the sixth failed for a full disk. The disk stayed full for 256 blocks, and the saved tickets were withheld for good.

**Cause.** The failed plan stayed in the batch, and no claim left before all of a batch was saved.

**Fix.** A batch ends at its first failed write. The file is shortened to what was saved, which needs no room, and the claim counts only that. A write that hangs for 15 s after the cut counts as failed.
If the file cannot be shortened, a restart may send a longer claim. Either holds every ticket that was given out, and paths then wait for the stamp.

`ticket batch` had the twin: it printed codes, failed to write `tickets.jsonl`, and sent no claim. It now registers them, and then fails.

**Cost.** Each failure may cost one more claim. Sales stop if six claims then await their stamps.
