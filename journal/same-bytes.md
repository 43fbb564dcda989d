# The same bytes for every client

## A mirror with no key could change a round's certificate

**Problem.** The first promise says that every client gets identical bytes. Any 81 signatures on a header make a valid
certificate, so the members decide on one, and the next block pins it. Mirrors checked that pin, but clients did not.
And a second valid certificate is no secret: each seal carries one for the next block's first header. A mirror could
put that in a round. The value stayed the same, but anybody who hashed or compared whole rounds could be misled.

| option | verdict |
| --- | --- |
| promise only the same value | true, but it gives up something that can be had |
| stop publishing the second certificate | not enough: every member hears more than 81 signatures, so one colluder can make many |
| put the pin in each round | 327 B more, and the pin needs a certificate of its own, which can be swapped in turn |
| a unique threshold signature | needs a distributed key generation, which this design exists to avoid |
| **clients fetch the seal, and compare** | sound, and no format changes |

**Choice.** Both clients verify the seal of a round's block, and refuse a round with any other certificate. That is
sound because only one header is ever certified for the next epoch, and it hashes the decided certificates.

The seal is asked of the server that sent the round. So a liar that withholds it is just a slow server, and bad servers
still cost less than a second. A client that waits for a round fetches its seal beforehand, at a random moment, so the
round is no later. A mirror renders the newest seals without queueing, since no client accepts a round without one.

**What it costs.** One more request and one more signature check for each block, and one more round trip on the first
read in a block that was not waited for. A seal is about 7 KB of JSON for each epoch (calculated). The load generator
does not fetch seals: with 40,000 clients they add at most 670 reads a second (calculated).

**What it does not do.** A saved round or a receipt has no seal, so an offline check proves the value and not the bytes.

## A new chain at an old address read as forged

**Problem.** `/v1/rounds/1` was served as immutable for a year. When a new chain took over the address, a cache went on
serving the old chain's round, and clients called the server a forger. We saw that with nginx and two devnets.

**Choice.** Every path also answers under `/chains/HASH`, and only those answers are immutable. The plain paths stay for
people with curl, and a cache must ask again for them. A prefix suits a proxy that routes several chains, where a query
parameter would not, and some caches leave the query out of their key.

## Forged genesis files stalled a client

**Problem.** The Go client checked every key of a genesis before it computed the hash, so each liar cost it a whole
check. With 39 liars on two cores, `Dial` took 3.18 s. It now takes 0.17 s, and 0.11 s with no liar (measured,
`BenchmarkAt120`). The TypeScript client already checked the hash first: it connects in about 3 s with or without them.

Looking for other ways to make a client work for nothing found three:
- Liars can send the *true* document, each with other white space. A client now verifies at most one answer on each core
  at a time, and stops at the first success.
- A true transcript of another round, or with one false name, was refused only after its costly check. Those come first now.
- Two megabytes of `{},` decode to 700,000 members. A document may now have about 16,000 values.

## When a client asks for a seal again

A client [requires a round's certificate to be the one in its seal](../docs/SPEC.md#10-http).
If the two differ, our clients ask that server for the seal again, and take it only if it is valid and has the same headers, as after a resume.
Before they build a round from a [copy](../docs/SPEC.md#streams), they also ask again if the next seal refutes theirs, or if they read theirs before a halt and have no next one.
