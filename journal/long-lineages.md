# A lineage that colluders have made long

Colluders can cause 3,276 handovers in five years, and a store then took 12 s to open and held 374 MiB. Now committees share what they have in common,
and a server does not check its own copy again, so a member starts in 0.4 s and holds 32 MiB. No rule or format changed, and the price is
that a *new* reader still pays for every handover, which comes to 5 s in Go and 30 s in TypeScript.

## The worst case
A seat may renew four times in a term of 90 days, and a colluder can have each renewal put into a block of its own. So 39 colluders make 156 handovers a term,
and five years touch 21 terms. Honest members who renew once a year make about 65. The first report counted 20 terms, or 3,120 handovers.

## Could there be fewer handovers?
That would have helped every reader, so we looked there first. None of these was built, and the figures are calculated.

| rule | handovers | why not |
| --- | --- | --- |
| At most one handover a day | 1,826 | Colluders would take each day's. A thief would then keep an honest member's keys for up to a day, and the lineage would not even be halved. |
| At most one a week | 261 | The thief would keep them for a week. |
| Each seat may cause one a term, and its other renewals wait for a weekly one | 1,092 | The member that is robbed twice is the one that waits, and thieves do come back. It also gives agreement a new rule and new state. |
| A reader skips ahead when enough of a certificate's signers are keys that it knows | none fewer | Colluders can put their 39 new keys into every certificate, which leaves 42 known ones. Trusting those would lower the 81 old keys that a forgery needs, and unproved new keys could cancel them. |

Nobody can tell a colluder's renewal from the urgent one of an honest member. So any limit that colluders feel is felt by that member too, and we left the rule alone.
Such a flood is at least public and signed. Each handover names its seat, and a motion can remove it.

## What was done
- **Committees share seats and keys.** Each had its own copy of 120 members and their decoded points, which is 120 KB. It now has two lists of pointers, and costs 8 KB with its handover.
- **Points are decoded when they are first used.** A start decodes only those of the genesis and of the committees that still have rounds.
- **A server's own copy is checked by its hashes alone** (`spec.Chain.Recall`). It checked each certificate before it wrote the handover. A member trusts only the copy beside its keys, since
  its data folder may have come from somebody else, and an audit trusts none. The other copies are compared by header, where each was once verified anew.
- **One table holds every key that was ever used.** Finding out whether a key is new had meant one look-up in every committee, for each key of each renewal.

We did not drop old committees from memory. Readers ask for rounds of any age, and 26 MiB does not pay for a cache and a second way to find a committee.

## What else a long lineage broke
The reproduction opened only a store. Reading the lineage's other users, and profiling a whole member, showed five more.

- A member that was catching up stored one handover at a time, and the store writes the whole lineage each time. That would have come to 29 GB (calculated). It now stores each answer at once.
- A member with an empty data folder reported on every committee since round 1, with 70 MB of garbage for each report. It now leaves out those that the lineage shows to be over.
- The search for lost rounds made a seat, with its table of peers, for every committee. It now only asks whether there is one.
- A new client checked the lineage once for each server whose certificates differed. It now passes over the handovers that it knows.
- A draft holds the lineage, and operators' files were limited to 16 MiB. After nine years no honest operator could have signed a renewal (calculated). The limit is now 128 MiB, which lasts 75.

## Measurements
These are for 120 members and 3,276 handovers. The Go programs had two cores, and nothing else ran on them. The figure from before is for the store alone, with 3,120 handovers.

| who | time | size |
| --- | --- | --- |
| a member's start, before | 12.4 s | 374 MiB of live memory |
| a member's start, three runs | 0.35, 0.35, 0.36 s | 32 MiB of live memory, of which 26 are the lineage; four files of 4.5 MB |
| a new mirror, one run | 5.8 s | 104 MiB resident; two files of 4.5 MB |
| the same mirror's restart, one run | 0.5 s | 86 MiB resident |
| a new Go client with three servers, three runs | 4.4, 5.1, 4.9 s | 3.3 MB from each server |
| checking a receipt in Go, three runs | 5.5, 5.8, 5.1 s | 3.5 MB |
| a new TypeScript client with two servers, in Node, one run | 36 s, of which 2.7 are the genesis | 61 MiB of heap |
| TypeScript's check of the lineage alone, as for a receipt, one run | 30 s | |
| TypeScript's `Chain.restore`, one run | 0.7 s | |

    go test ./internal/member ./client -run none -bench FiveYears -cpu 2

Three quarters of a new reader's time are pairings. Checking the certificates as one batch would save one of each handover's two Miller loops, and its final exponentiation.
By the profile, that would bring TypeScript from 30 s to about 17. We did not build it: it needs a second way to check a handover in both verifiers, and would still be slow.

A member that lives through all those handovers, with no restart and no renewal of its own, also keeps its seat in each committee. That is another 22 MiB.
