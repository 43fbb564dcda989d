# Ten million entrants

**Target.** 10 s and 1 GB. **Method.** The whole command, timed by `/usr/bin/time` against a devnet, pinned
to two cores, with 10,000,000 names of 24 bytes (250 MB). The output was discarded, and the receipt written
and synced. All figures are measured, on a machine with SHA instructions that was heavily overloaded (a load
of 150 to 500 on 32 cores), so times vary by half. `go test ./draw -run - -bench TenMillion` repeats the core of it.

| `draw run` / `draw verify` | first version | streaming, batched reads (2 runs) | look-ups on both cores (2 runs) |
| --- | --- | --- | --- |
| 1,000 weighted winners | 8.1 / 6.3 s, 650 MB | 5.9 to 6.6 s, 570 MB | 6.0 to 7.6 s, 570 MB |
| a sample of 1,000 | 6.0 / 4.8 s, 490 MB | 5.0 to 5.1 s, 490 MB | 4.5 to 5.9 s, 490 MB |
| a shuffle of all | 19 / 23 s, 1,000 / 1,470 MB | 7.6 to 10.2 s, 590 MB | 7.5 to 10.8 s, 590 MB |
| a bracket of all | 26 / 23 s, 1,010 / 1,720 MB | 10.7 to 13.0 s, 730 MB | 8.6 to 15.4 s, 730 MB |

`draw commit` took 4.3 to 7.3 s. **Memory meets the target everywhere, and so does the time for winners and
samples. A shuffle missed it in one of its last four timings, and a bracket in two.** The last column's gain is
within the noise. It has not been measured on a quiet machine.

**Our wrong guess** was that hashing would be the cost. It is about 3 s of CPU, and shared among the cores.
In the profile of a shuffle, the largest item was copying names to the output: 3.2 s, or 320 ns each, all
of it one cache miss after another. Touching 64 names ahead lets the misses overlap. The swaps of the
shuffle are batched for the same reason.

**Memory.** Verifying held the 340 MB receipt beside the list. Now it reads the receipt's two ends, repeats
the draw, and compares what it would write with the file, as a stream. A receipt that was reformatted or
tampered with is decoded whole instead. That gives the right verdict and the reason, but for a result of
millions it is outside the target.

To find repeats, a Go map took 4.5 s and about 430 MB. A table of 8-byte slots takes 1.1 s and 134 MB.
