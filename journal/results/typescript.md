# The TypeScript client under faults

When one mirror fails, the TypeScript client's next round is at most about 0.2 s late, in Node, Chromium and Firefox, and no read fails.
That is about 0.1 s later than version 2's client managed. In return, a late round costs no handshakes, a fast clock does no harm, and a new client makes 4 handshakes where it made up to 25.

*New* is commit e69ba47, "Give the TypeScript client's reads two connections, and blame no mirror for a fast clock". *Old* is 43095a1, which still had the long polls of version 2.
To repeat a run, build the old `js` folder, and run `npm run bench:faults -- --old=FOLDER` in `web`.

## How it was measured
A devnet of 7 members has four mirrors, which serve TLS. One old and one new client run on each platform, all six at the same time and against the same mirrors, which are the new ones.
Each client watches, and reads five times a second. The fault begins 20 ms before a round is due, at the mirror that every client began with. Browsers load their page from another origin.
Everything shares four cores of a busy machine, over loopback. So these runs show how one client behaves, and [nothing about a crowd](storms.md).

Every round and every read was compared with a member's. **None was wrong, missing, repeated or out of order, and no read failed,** old or new.

## The slowest round after a fault
Each figure is one run's worst lag in ms, from the due time until the caller has the verified round. The limit is 250 ms more than in health.

| fault | Node, old | Node, new | Chromium, old | Chromium, new | Firefox, old | Firefox, new |
| --- | --- | --- | --- | --- | --- | --- |
| none | 35, 58, 50 | 33, 35, 36 | 34, 40, 66 | 37, 31, 43 | 46, 43, 52 | 45, 36, 38 |
| the mirror is killed | 30, 62, 30 | 157, 161, 136 | 39, 57, 30 | 146, 163, 139 | 39, 65, 38 | 157, 156, 140 |
| it hangs | 110, 104, 92 | 135, 144, 136 | 104, 132, 98 | 133, 148, 138 | 122, 137, 95 | 135, 149, 138 |
| it forges rounds | 74, 59, 36 | 111, 124, 75 | 55, 74, 56 | 101, 148, 77 | 72, 92, 50 | 118, 148, 77 |
| it holds rounds back for 1.5 s | 129, 120, 118 | 147, 143, 157 | 174, 134, 128 | 154, 144, 154 | 135, 120, 129 | 150, 144, 161 |
| it is killed after three rounds that were 2.4 s late | 37, 50, 45 | 87, 38, 101 | 39, 54, 52 | 92, 76, 147 | 41, 55, 53 | 105, 104, 151 |
| all four restart in turn | 39, 53, 63 | 163, 178, 173 | 48, 58, 61 | 157, 156, 157 | 51, 63, 64 | 168, 163, 165 |
| it hangs, and the clock is 10 s fast | 69, 747, 807 | 141, 138, 141 | 78, 1,759, 85 | 140, 136, 142 | 76, 81, 76 | 144, 143, 148 |
| it hangs, and the clock is 15 s slow | 108, 92, 106 | 140, 134, 146 | 101, 102, 99 | 138, 135, 153 | 107, 113, 119 | 142, 136, 147 |

The new client's delay is that of its second stream, to which mirrors write 120 to 200 ms after the first. The slowest read of all runs took 290 ms with the old client, and 297 with the new.

The client was mended further after these runs. One more run, of commit b1c1cc6, had the hang, the forgery, the holding back, the late rounds and the fast clock.
Its worst lag was 170 ms and its slowest read 286 ms, and no read failed.

## Behind nginx
Here each mirror stands behind `deploy/nginx.conf`, with TLS added. This was run once, with `--nginx`, and without the hostile mirrors.

| fault | Node, old | Node, new | Chromium, old | Chromium, new | Firefox, old | Firefox, new |
| --- | --- | --- | --- | --- | --- | --- |
| none | 47 | 50 | 41 | 33 | 50 | 31 |
| the mirror is killed | 42 | 170 | 59 | 157 | 91 | 165 |
| it hangs | 109 | 140 | 121 | 143 | 130 | 144 |
| it is killed after three late rounds | 39 | 52 | 41 | 88 | 52 | 102 |
| all four restart in turn | 57 | 194 | 72 | 157 | 85 | 175 |
| it hangs, and the clock is 10 s fast | 53 | 136 | 47 | 137 | 62 | 145 |

## Handshakes, in Node
A new client connects to 8 mirrors, and then watches and reads for about 14 s. Its handshakes are counted at the TLS listeners. All three runs gave the same figures.

| a handshake is put off by | old | new |
| --- | --- | --- |
| nothing | 10 | 3 |
| 1 s | 25 | 4 |
| 2 s | 25 | 4 |

The new client makes two more when its watch ends, because Node 20 dials again after every request that is aborted.
A client whose first call after `connect` is a read also asks every mirror for its lineage, which costs a handshake at each.

These are the handshakes from the fault to the end of the run, as Node counted them.

| fault | old | new |
| --- | --- | --- |
| the mirror is killed | 2, 2, 2 | 3, 2, 2 |
| three late rounds, and then it is killed | 8, 10, 9 | 3, 2, 2 |
| it holds rounds back | 4, 3, 3 | 6, 6, 6 |
| all four restart in turn | 4, 7, 5 | 8, 8, 8 |
