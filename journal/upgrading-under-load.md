# Upgrading from the last release, under load

**Decision.** `lab/scripts/upgrade.sh` plays [a fault scenario](../lab/README.md#upgrading-from-the-last-release) with two real programs, `e9cccf82` and this tree's.

| what there was | why it was not enough |
| --- | --- |
| the scenario `upgrade` | Its old release is today's code with a flag. |
| the promise check's step `upgrade` | It runs at 12 members only, and goes back to the release on a chain that today's code began. |
| the archives in `testdata/released` | They have no load, and no mixed committee. |

A scenario already has readers, waiters, organisers and a judge for gaps and wrong answers. So only the users' commands are new. They are a shell script, since they are what a user types.
Each data folder is copied between the stop and the start, and audited later. Otherwise peers would mend whatever the new program could not read, and nobody would know.

## The first runs
All were at `68920fde`'s product, on four cores that other work shared. No answer was wrong in any.

| run | members | outcome |
| --- | --- | --- |
| 1 | 7 | The script exported before a tile was whole. It now waits for that round. |
| 2 | 7 | Everything opened, and the head start and postmarks began. **It failed** on the release's first minute, before any upgrade: round 1 was 3.9 s late, and nine plans were confirmed late. The load average was over 50 around then. |
| 3 | 7 | **It failed** twice. The release halted for 22 s, before any upgrade, while run 4 filled the same cores. And a receipt that was made again had other bytes. |
| 4 | 31 | **It failed** to agree on a first block in 50 s, beside run 3. The cores were full throughout. |
| 5 | 7 | **It passed,** at `1f499336`, in 11 minutes and 0.7 cores. The cores were full 13% of the time. |

In run 5 the longest gap was 2.04 s, and the worst lag 0.06 s at a member and 0.13 s at a mirror. It had 326 rounds, 150 draws and 686,000 reads.
Early shares were opening rounds 3.3 s after the last member had voted again, and 64 postmarks took 121 ms at most.
The product of `cef68ca0` then took over that run's folders, and passed the users' check too.

The receipts differed only in a certificate of the stamp, which [the registry](../docs/REGISTRY.md) allows. So that check was wrong. It now verifies both receipts, and compares all their other bytes.
No limit was changed for the other failures. Give the run cores of its own.

## On the final product
Both sizes **passed,** at `a698c894`, whose product is that of `cef68ca0`. Each ran once, on a virtual machine of 8 cores that were never full. There was no halt and no wrong answer, and all that the release had stored opened.

    lab/scripts/upgrade.sh --members N

| members | minutes | rounds; draws | reads, in millions | longest gap | worst lag: member; mirror | an upgraded member served again | 64 postmarks, at most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | 22 | 642; 134 | 1.5 | 2.02 s | 0.02; 0.04 s | 1.8 s | 46 ms |
| 61 | 30 | 883; 149 | 2.3 | 2.04 s | 0.08; 0.13 s | 1.6 s | 81 ms |

Here the script's last command was run on programs that were built beforehand. Early shares were opening rounds within 3.6 s of the last member's voting again. **120 members were not played,** since they need a larger machine.

## A second reading of the replaced check
A model that had not written `1f499336` read it.

- **The old check was wrong.** The release's own `docs/REGISTRY.md` says that servers may hold different certificates for a stamp's second header. A receipt that is made again may come from another mirror.
- **The new one is as strict as that page allows.** It leaves the stamp's whole line out of the comparison, which is more than the certificate. But it now verifies the new receipt, against the draw's ID.
  `Plan.RoundOf` refuses a registered plan with no stamp, verifies the stamp, and compares its claim with the plan's. The certificate and the chain of hashes bind every other part of a stamp, and the round's bytes are still compared.
- The receipts of the series, the office and the batch are still compared whole.

## What it does not show
The genesis and the first keys are written by this tree. No committee changes, no link is shaped, and not all members restart at once. Offices in Node are not played, and nor is going back.
