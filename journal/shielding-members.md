# Shielding members from readers

**Problem.** A member's API shares a process with its reveal. A flood must not make a round late, nor shut out the
operator's own mirrors.

**Options for the mirrors' way in.** A token or a list of addresses on the public port, or a second port. The first two
are checked after `accept`, and a flood fills the kernel's queue before that. So it is a second port,
`--reserved-http`, with its own connections, workers and byte budget. The operator's firewall says who may reach it.

**Limits on the public port.** 256 connections, 1,000 requests a second, one worker for large documents, and every
8 KiB of an answer counts as one more request. The rate is for everybody together. A flooder can so starve other
direct readers, which we accept: readers belong on mirrors.

**A refusal must be cheaper than an answer.** A plain 429 is not: it is the same two system calls, and a flooder
asks again at once. So a 429 waits 250 ms first, which holds 256 connections to about 1,000 refusals a second. New
connections are accepted at 250 a second, and the rest stay in the kernel's queue at no cost to us.

[The read results](../docs/results/reads.md) include a measured flood.

**Transcripts have room of their own.** Readers who ask for large ranges and never read hold the budget of bytes. Cutting
off the slowest after 2 s does not help if 400 new ones come every 2 s: a mirror then refused 48 of 60 transcripts. Now
transcripts have their own queue, and may take the budget to double. In the same attack it refused none of 60 (measured,
12 members). The price is twice the bound on memory. Such readers can still keep ranges and shares from others, and enough
of them stalled on transcripts could do the same to those; 400 did not.
