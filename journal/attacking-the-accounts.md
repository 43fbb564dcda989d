# Attacking the accounts and the fetcher

Somebody who had written neither read a member's accounts and its fetcher as 39 colluders of 120 would, and wrote attacks on them.
Nine worked, several by answering a question long after it was asked, and each is now a test; none gave a wrong value or a second vote.
The mends added about 30 lines, and a flood can still delay the links of members that all restart together.

## What worked, and is mended

The first six ran against the real rules of the fetcher, among 119 scripted peers on a fake clock (`internal/fetch/attacks_test.go`).
The next ran against the real inbox and account, and the last against the rules of 7 members. None was played against 120 processes.

| the attack | before | after |
| --- | --- | --- |
| Answer a very old request, just before the member would stop waiting for newer ones. | 100,000 seals took 23 minutes, and 49 s if the colluders were only silent. | 46 s |
| Take turns at claiming a block that does not exist. | The member was unready for 567 s of 600. | never |
| Hoard requests for a block for half an hour, and answer them all with a true one. | The member took 632 copies, which is 180 MB. | at most one for each colluder |
| Deny every record while the honest members' answers are late. | After 5 s the member called records lost that 80 others had. | never |
| Tell a restarted member a height on three links each, with old and new keys. | It was ready on the colluders' word alone. | not ready |
| Give each new block slowly, so that the member takes its own link for slow. | A missed height then took 6.2 s. | 0.65 s |
| Keep silent while one honest member fetches the past, at 50 ms a question. | That member's dealings, without which no block can be made, waited 32 s. | under 0.2 s |
| Confirm a halt to a member that reaches only the colluders. | It believed f others, and would have denied a published round. | It needs f + 1. A second honest member that is cut off with it still makes that. |

**Late answers.** The fetcher welcomes an answer however late, since on a slow link that is what keeps it from asking twice. But it also learned from such answers, and paid for them.
A colluder can choose the age of its answer, so the usual time of an answer now comes only from timely ones. A request that was given up is forgotten once nothing
that it asks for is missing. And while a member needs nothing, it goes back to its operator's word for the speed of its link, since the only peers that it then asks are liars.

**Being ready.** One member's claim of a newer block made another unready until the claim had failed, and a true answer wiped the slate clean. An unready member shows as *behind*,
so colluders could make every operator's status show a negative margin. We first meant never to wipe the slate. But 39 single turns last minutes, and a colluder that drops its link is never seen to fail.
So one member's word now counts only if it was among the first quorum to be heard, and only while its link lasts. Later it takes more than f, which includes an honest member.

**Lost records.** A member leaves lost records out of what it says it lacks, so a false loss tells operators that they may stop the next member. It required links to a quorum, but left out the
peers that were late. It now requires a quorum's denials. That made the first check needless, and it is gone. The price is that a true loss goes unnamed while over 39 members do not answer.

**Dealings behind questions.** A seat that had asked for more work than it had earned was slowed by not reading its link, and an honest seat that fetches the past is in that state for hours.
Dropping its questions would have been the smallest change, but the seat would then stay exhausted, and lose its questions about new rounds too. So a message that fits in the seat's memory
now waits by itself, and the link is read on. A large one still holds its link. That matters only between two members that are each fetching from the other.

## Keeping a restarted member from its links

Between members with the keys of the genesis, only the one with the lower number dialled. A restarted member has forgotten all addresses, so those who
dial it are strangers, and the last member depended on them for every link. We ran the real rule of admission on a fake clock, five times for each row, with 4,000 connections a second.
Each of 80 honest members tried once in two seconds on average.

| networks in the flood | until half had linked | until all 80 had |
| --- | --- | --- |
| 39 | 1 to 2 s | 13 to 113 s |
| 100 | 1 to 2 s | 27 to 108 s |
| 2,000 | 13 to 23 s | 170 to 408 s |

A few networks are enough to delay the last links, because networks share 1,024 entries. All 80 are needed only while the colluders keep silent. Now either end dials, one after a head start, as
they already did with renewed keys. That ends the attack on one member's restart, since the others still know its address. When all restart together, only the guide's firewall does.

## What failed

These were run.

| the attack | why it failed |
| --- | --- |
| Stop a member with a question about history, since a failed read is fatal. | None of 5,202 questions with extreme numbers gave an error or an oversized answer. |
| Crash it, or get a false record stored, with an answer. | 2,312 blocks with extreme heights and epochs or cut short, and 300,000 fuzzed answers, stored nothing false. |

These were only traced through the code.

| the attack | why it fails, or what is left |
| --- | --- |
| Hand renewals to an honest member by calls, so that it passes them on and overdraws at all the others. | Only 156 can be valid in a term, and each is passed on once. |
| Have an unreadable signing record come back, and vote twice. | The member writes over it before it notes a height, and polls the others before it votes. |
| Get a false handover past the store, which no longer checks its own. | Only what it has checked is written, and a known handover is skipped and not stored again. |
| Have a key decrypt a set whose proofs were not checked. | The memory of checked sets is by a hash of the chain, the epoch and the commitments. |
| Have a member rewrite its lineage by sending handovers that it knows. | The first must follow the newest committee. |
| Order decryptions, which nobody is charged for, by asking for lost rounds. | That needs holes in the openings where the shares are held. One thread of low priority does it. |
| Spend CPU on evidence, or fill the log. | Suspicions are limited for each sender. A refused block is logged once for each maker and height. |
| Spend all that is saved up at once, to delay an honest block. | The lanes share the link, so a block takes about 1.2 s, of a wave of 6.2 s (calculated). |
| Exhaust an honest seat's part for agreement. | Colluders cannot. But the seat that is first with a value pays for our own fsync. With fsyncs of 100 ms and a long backlog, its votes could be dropped for up to a minute. |
