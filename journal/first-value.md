# A browser's first value

**Problem.** At 120 members a page needed 2.0 s for its first verified value, and 10.5 s on a slow phone. The targets were 0.5 and 3 s,
half of those on a reload, 120 KB for a watcher's bundle, and 10 ms of CPU for a round.

**The roofline** (calculated). The phone has a quarter of the speed, 200 KB/s and round trips of 150 ms. Page, genesis, round and seal are four trips, or 0.6 s.
A bundle of 110 KB, 120 keys and a seal are 0.67 s. Decoding the keys and three checks of pairings take about 0.1 s in cold code, or 0.4 s there. That is 1.7 s with no overlap,
and 1.1 s on a reload. A round is two Miller loops, a final exponentiation and two decodings, which we measured at 7 to 8 ms.

**What we did.** Sizes are exact. The times are from traces and profiles of single visits.

| change | its own gain |
| --- | --- |
| [A brief genesis](../docs/SPEC.md#3-genesis). The chain's hash already had a branch for the certificate keys alone. | 13 KB in place of 210, which is 1 s on the phone |
| No proofs of keys before the first value. The whole page checks them afterwards, once. | about 2 s, or 8 s on the phone |
| [Trimmed WebAssembly](trimming-mcl.md), and `live.html` | 228 to 110 KB for a watcher, 350 to 123 KB for `/live`, and 350 to 245 KB for the page |
| Start the library and decode the keys while requests are under way | about 90 ms of CPU overlaps the waits |
| Unpack natively | 7 to 18 ms, where the start in JavaScript took 32 to 49 |
| The page asks for the genesis while its worker starts | one round trip (calculated) |
| No moving bar, and a countdown in whole seconds | the page's own thread and painting fell from 349 to 33 ms a round |

Those proofs guard nobody who has the right hash, since honest members run no chain that fails them. `Client.connect` and `Chain.verify` still check them first.

**Measured** by `npm run bench:visits`, in Chromium 156, on two cores that other work shared, at a load of about 75 on eight cores.
Times are in ms, and are the median and range of three visits. The old page had one visit. In brackets is one visit at a load of 10.

| | desktop | its reload | phone | its reload |
| --- | --- | --- | --- | --- |
| target | 500 | 250 | 3,000 | 1,500 |
| the page before | 4,041 | 988 | 18,590 | 5,282 |
| `tallyglass/watch` | 383, 353 to 591 (273) | 245, 236 to 306 (155) | 2,129, 2,053 to 2,371 (1,969) | **1,530**, 1,352 to 1,775 (1,299) |
| `/live` | **734**, 716 to 924 (408) | **511**, 320 to 560 (365) | 2,509, 2,167 to 2,655 (2,041) | **1,757**, 1,749 to 2,592 (1,448) |
| the page | **597**, 466 to 880 (394) | **457**, 298 to 647 (326) | 2,930, 2,898 to 4,042 (2,880) | **2,399**, 1,940 to 2,587 (2,113) |

Bold ones miss. `Client.connect` took 2.5 s on the desktop and 20 s on the phone, in one visit each. No quiet machine or real phone was tried, and handshakes are left out, which would add 0.3 s on the phone.
In its quieter visit, the watcher's phone asked for the genesis at 0.91 s, for the lineage and the round at 1.21 s, and for the seal at 1.43 s. It had the value at 1.97 s.
The two pages must also be laid out and start a worker, which takes 0.1 s or more on the desktop.

**A round misses its 10 ms.** The thread that verifies took 23 to 25 ms in the pages' workers, and 33 ms in a watcher that also writes to its document. The whole browser
took 63 to 87 ms, where the old page took 403. These figures are of 12 rounds soon after a start, and of 6 for the old page. In a profile, arithmetic was 7.9 ms, other JavaScript 4.7 ms,
and the browser's own work on that thread 5.8 ms. What stands in the way:

- The client wakes every 50 ms to notice pauses of its process. With a beat of a second, the watcher's 33 ms fell to 23 in one run. We kept the beat, since a pause would otherwise count against the mirrors.
- The arithmetic alone is near the target. One Miller loop for both pairings would save about 0.7 ms, but add as much to each round's lag (calculated).

**Not done.** We keep no genesis across visits: a brief one costs one round trip, and a cache is one more thing that can be wrong. Asking for the seal beside the round would save another trip.

**Wrong guesses.** We took the pairings for a round's main cost, but the page's moving bar cost thirty times as much. Chromium's own throttling does not reach workers, so the script stops the renderer and shapes
the link itself. And we first compressed every `/v1/info`. The shipped `nginx.conf` ignores `Vary`, and would have given that to readers who cannot unpack it. So an answer that a proxy may keep stays plain.

## An independent review

**The skipped proofs stay skipped.** One rogue certificate key would let a single founder sign for a quorum, so we followed the hash from its source. `tallyglass genesis` checks every proof
before it prints a hash, and each operator runs it. A member checks them again before it first runs, and a mirror before it keeps a genesis. The hash binds the settings and each certificate key, at fixed lengths,
and nothing else in a brief genesis is used. Later keys were always left to the quorum that hands over to them. What is lost: a hash that came from a dishonest founder alone, and that no honest member runs,
is no longer refused by a watcher. That founder could as well have named a chain of its own keys.

No test held members to that refusal, since the only one with a false proof failed on the hash. Now one does.

**The trimmed library** gave the same bytes as upstream's in 16,546 calls of every export, with no trap. They had points outside the subgroup, the identity, equal and opposite points, coordinates around the modulus,
scalars around the order and the curve's parameter, and sums of up to 256.

**Mended.** In JavaScript a watcher had all of a client's calls, and its chain passed for a whole one, so a receipt could have held a genesis without members. And `connect` with `keep` ignored its signal while the place or the servers were silent.
