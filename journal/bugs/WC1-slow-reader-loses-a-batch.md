# WC1: A slow reader of `ticket batch` lost every ticket

**State:** fixed. **Found by:** a tester. **Test:** `guide_tickets.txt`

**How it showed** (two batches of two). The output went to a sender that gave out 23 tickets a second. All 4,500 were out long before they closed, and buyers accepted them.
The command then said that the batch could no longer be registered. Written to a file, the same batch was.

**Cause.** The claim was sent only after the last line, and a write to a full pipe waits. Members take a claim for 256 blocks from when the batch was made. [YT2](YT2-closed-pipe-ends-a-command.md)'s fix covered only a reader who leaves.

**Fix.** The claim is sent while the tickets are printed. `ticket run` registers first, and the other commands print too little to fill a pipe.

| option that lost | why |
| --- | --- |
| Register first, and then print | That can take two blocks, which is the default time until the tickets close. |

**Cost.** None that we know of.

**What is left** (read, and not run). If a run is killed before its claim is in a block, and the next comes over 256 blocks later, that prints the tickets before it says that they are withheld.
