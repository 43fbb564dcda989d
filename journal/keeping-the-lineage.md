# Checking a long lineage in batches, and keeping it

## The problem

If each of 120 members renews monthly, five years have 7,200 handovers. A new Go client then took 11 to 17 s for its first round, and a TypeScript one 70 s. P34 promises 5 s.
Every run of a command paid that again. [The earlier work](long-lineages.md) had made only servers quick.

## The result

The old and the new build took turns, three times each, on a virtual machine with 32 cores (AMD EPYC). A client listed three addresses of one mirror. The other rows ran beside it, on other cores.

| to the first round, after 7,200 handovers | before | new client | later run |
| --- | --- | --- | --- |
| Go, one core | 14.1 to 15.6 s | 6.4 to 7.8 s | 0.50 to 0.64 s |
| Go, eight cores | 13.1 to 13.7 s | 3.5 to 3.9 s | 0.46 to 0.52 s |
| TypeScript, one core | 70 s, on another day | 30 to 32 s | 1.2 to 1.4 s, with Node's start |

**Only Go meets the 5 s, and only with several cores.** TypeScript on eight cores hung in those runs, since a thread that was used again had lost Node's own listeners. Its test had run on one core, and so used no thread. Both are mended, and that row is still to be measured.

The figures below are CPU time on one core of a smaller machine, whose other cores were overloaded. Each is one run.

## The roofline

Certificate i says that e(σᵢ, g) = e(Hᵢ, Kᵢ), where Kᵢ is the sum of its signers' keys. With secret weights, all the left sides become one pairing, and there is one final exponentiation.
The right sides can be grouped by certificate or by key. Each handover brings a new key, which then signs, so either way there are 7,200 Miller loops. Leaving any out would be to check less.

| for each handover, measured | Go, gnark-crypto | TypeScript, mcl |
| --- | --- | --- |
| a Miller loop, among many | 0.30 ms | 1.4 ms |
| hashing the header to the curve | 0.12 | 0.5 |
| decoding the signature, with its subgroup, and the new key | 0.15 | 0.9 |
| the weight, and the sum of the keys | 0.2 | 1.0 |
| **7,200 of them, calculated** | **5.5 s** | **27 s** |

**So one core cannot do it in 5 s in TypeScript.** The loops alone take 10 s. Go's 5.5 s are just over the promise, though its loops alone, at 2.2 s, do not forbid it. Both need more cores, or a reader that remembers.

## What was done

| change | Go | TypeScript |
| --- | --- | --- |
| before | 15.0 s | 70 s, on another day |
| certificates in batches | 13.4 s | 41 s |
| in Go, the sum of all keys less the absent third, and pages parsed by hand; in TypeScript, weights of the form a + bλ | 8.7 s | 35 s |
| Go no longer renders and parses its whole lineage to measure each page | **7.1 s** | |
| a later run, from what was kept | **0.46 s** | **1.6 s**, with Node's start |

- **Batches give no verdict.** Certificates that pass together are remembered, and then each handover is taken as ever. If a batch fails, its certificates are checked singly, so the false one is refused by itself, and those before it stay.
- **Batches double from one.** Hashes alone let anybody make a page of plausible handovers. With a fixed batch of 256, a server with no key would have cost a client 0.2 s for each page.
- **Cores.** Go gives each an equation of its own. Node's entry point uses worker threads, and does without if a bundler has left their file out. A browser uses one thread.
- **Node hashes committees with its own SHA-256.** The portable one took 1.0 s of the 1.5 s in which a kept lineage was loaded. We did not leave those hashes out: they make any honest server expose a kept lineage that has been tampered with.

Weights of the form a + bλ need half the doublings. In Go they saved nothing that we could measure, and were taken out again.

**The wrong guess** was that pairings were all that mattered. After batching, 5.5 s of Go's 12 s were JSON. Strict parsing read each page several times, and four readers each fetched the whole lineage. They still do, so a new client takes 7 MB from each server.

## What is kept

| state | what happens |
| --- | --- |
| damaged, cut short, or another chain's | A checksum covers all of it, so it is passed over and replaced. Committees' hashes would not do, since they leave out the certificates, which go into receipts. |
| copied from somebody else | In Go the checksum is keyed by a secret in the same folder, so it is passed over. TypeScript's caller must supply a place that only it can write to. |
| old | The client asks from its newest handover on. A hearing is held as ever. |
| a forgery by retired keys, which an earlier run was shown | It is passed over and replaced, unless a listed server still shows it, or if it lacks the trusted committee. |

The commands keep it by default. The libraries need to be given a place. Go keeps no genesis, which costs 0.3 s, and writes nothing until there are over 32 handovers.

## What an attack found

At first a client believed what it had kept. One mirror with retired keys could then make every later run end in a conflict, even with only honest servers listed. It also cost an honest server a second request in a hearing.
Now a client first asks every server for the last kept handover. What is kept stands only for those that show it, and the others are asked from the start. That adds a round trip, which Go makes beside the genesis. The figures above are from before this change.

Not built: a proof of the whole lineage, which would be a new format and a prover; and batches for a new server, which checks each handover once in its life.

    lab/scripts/old-reads.sh DIR LAST go node
