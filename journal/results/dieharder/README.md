# Dieharder on the draws' generator

Dieharder 3.31.1 is a battery of statistical tests. Its full run gives 114 lines, each with a p-value. It calls a line
WEAK if that is within 0.005 of 0 or 1, and FAILED if it is within 0.000001. In theory a perfect generator gets about one
weak line in a run. Every run that we made is here, with every line that dieharder printed.

| run | passed | weak | failed |
| --- | --- | --- | --- |
| [The whole battery](run-1.txt) | 109 | 5 | 0 |
| [The whole battery again](run-2.txt), on another round | 112 | 2 | 0 |
| [`sts_serial` alone](serial.txt), on the 80 streams of the second run | 2,341 | 58 | **1** |
| As a control, [`sts_serial` 80 times on Linux's `/dev/urandom`](serial-urandom.txt) | 2,351 | 49 | 0 |

## What we make of it

We had planned one run. It had five weak lines, so we made the others to find out why.

- **The five weak lines** pass when dieharder [reads further along the same streams](run-1-longer.txt), which is its own
  way to settle a weak result (`-Y 1`). A real flaw would have grown clearer.
- **All seven weak lines of the two full runs are near 1,** and `sts_serial` was weak at size 9 in both. So we ran that
  test 80 times, and as often on another generator. Its p-values lean towards 1 on both, by the same amount: their mean is
  0.564 on each, where it should be 0.5. Above 0.995 lie 54 of ours and 47 of the control's, where theory expects 12.
  So that lean belongs to the test. We ran no control for the other tests.
- **One of those 2,400 lines failed,** with p = 0.99999965, which says that its 100 samples were spread too evenly. The
  control's most extreme line was 0.99998. [On the same stream](serial-longer.txt) it fails again with `-Y 1 -k 2`, which
  stops at a failure and so read the same 100 samples. With 500 samples it passes, with p = 0.82. The same line did not
  fail on any other stream. We take it for chance, helped by the lean, but it is a rare one: theory expects a failure in
  one set of 2,400 lines out of 200.

## How the bytes were made

`lab/scripts/dieharder.sh` made 80 plans, one for each test and size, before their round on a test network of 7 members. It then
piped `tallyglass draw stream` into each test, so no two tests of a run read the same bytes, and none read any twice.

Each part of the output names its plan's hash. With the round's randomness, which is in
[a receipt of the first run](run-1-receipt.json) and [one of the second](run-2-receipt.json), that gives the stream by
[section 5 of the rules](../../../docs/DRAWS.md#5-from-a-round-to-numbers). The column `Seed` is dieharder's own, and is not used.

This tests the generator, which is SHA-256 with a counter. It says nothing about whether the beacon's values can be
foreseen. [The guide](../../../docs/guides/laboratory.md) shows how to get both kinds of bytes.
