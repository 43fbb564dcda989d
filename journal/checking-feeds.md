# Checking the promises, and the changed tests, after feeds

[Feeds](feeds.md) replaced both clients' rules for following the beacon. The Go client's reads and the servers' broadcast were rewritten too, and many tests changed with them.
A reviewer who wrote none of that ran the promise check, and read the changes to old tests from `2a23280c` to `501c9bf4`.

## The promise check
One run of `lab/promises/run.sh small` on `a61cffd4` **kept all 58 promises that it can judge**, over 544,346 delivered rounds and 730,001 reads. Its judge caught all 43 planted faults.
Other tests shared its twelve cores until the second crowd arrived. The rules for joining mirrors changed after that commit, so this run does not speak for them.

| promise | worst | limit |
| --- | --- | --- |
| P30 and P42: the gap between two rounds, in Go and TypeScript | 3.6 and 2.3 s | 5 s |
| P31 and P43: the cost of one bad mirror | 117 and 90 ms | 250 ms |
| P32: the wait after a halt, which was 4.4 to 4.9 s in earlier runs | 1.1 s | 5 s |
| P34: a crowd's start | 2.1 s | 5 s |
| P36 and P44: reads among bad mirrors | 2.6 and 2.5 s | 5 s |

**Its hostile mirrors still bite.** Their hook knows compact copies, and the record shows the effect. In the calm step, none of the 120 timed Go clients had a round over 45 ms after the first of them.
Up to 25 did while one mirror lied, held back or delayed, and 55 while three held back.

**It does not see these new statements** of the specification and the guide. None has a row in the list of promises, so each rests on its package's tests.

| subject | what is promised |
| --- | --- |
| compact streams | A repeat comes after a period and an eighth, and a head when the committee changes. Ranks begin 55 ms apart, and the last is evicted first. A halt ends no such stream. |
| tiles | All servers give the same bytes, no cache keeps one too early, and a forged one is refused. The hostile mirrors give tiles truly, and the users hardly ask for any. |
| leases | A forged ask is not amplified, a datagram confirms and denies nothing, and a client goes back to streams. |
| relays | One verifies all that it serves, and takes nothing back after a start. |
| the chain for draws, and tickets | Results come in seconds. P83 to P86 name their own tests. |

Its burst of 100 reads is also lighter than it was, since equal reads now share a request. The timetable was left alone, so that runs can be compared.

One trial by a throwaway script covered a little of the rest, with four members and no load. Six `tallyglass watch` processes held leases at two mirrors, and a seventh followed a relay of those.
One mirror was told to lie and then to hold back, and then the other was killed. All seven had the same 202 rounds, in order.
Seven servers gave the same first tile, and the right compact stream. No watcher reported the lie, so that trial does not show that a false copy reached one.

## The changed tests
| change | verdict |
| --- | --- |
| Three TypeScript tests and `TestALateBeaconStartsNoStampede` allowed slower joining. | **Eased.** The machine was fixed, and they are back as they were. |
| Three tests no longer required the next mirror to take a bad one's rank. | **Eased,** since a user sees that. The old limits are back as [CK2](bugs/CK2-bad-mirror-keeps-its-rank.md). |
| H9's failing test was removed. | **Eased,** since P44 excludes no burst. It is back, with a case for rounds that share no tile ([H9](bugs/H9-burst-outruns-one-thread.md)). |
| The bound on a mirror's kernel buffers went from 582 to 1,567 MiB, for 60,000 connections. | **Eased,** since the whole came to 3.1 GiB against P65's 2. The default is now 38,000, and that bound 1,051 MiB. `TestAFloodedMirrorFitsInTwoGiB` holds the sum, which is calculated and has only 11 MiB to spare. |
| In `lab/storm`, two tests of crowded mirrors got more places. | Z3's runs with its old 18,000 again, and passes. The other's old form fails, as [FE1](bugs/FE1-overfull-mirrors.md). |
| The rest of `lab/storm` has a new model. | Its scripts and seeds are the same, and its old limits equal or tighter. But its reads no longer run product code. Its new limits were fitted to one seed's results, and the 8 s that it excuses after a NAT rebinds were chosen after failures. |
| The old machine's tests of reads went with it. | `TestRetriesAddATenthToTheLoad` is unchanged, and holds the real Go client to the budget. The test that lost streams leave the order of reads alone has **no successor**. |
| Mocks and liars send compact copies, and forge the opening. | As strict. A copy has no value or certificate to forge, and those are still forged in reads and seals. |
| Counts changed: 60 requests in a halt for 54, four for two on shared streams, and "at most" for "exactly" in two tests. | The first two follow new rules, at the same number of handshakes. The others keep their upper bounds. |
| Two tests of the Go client count or wait differently before their connection for reads. | As strict. The limits in sum are the same. |
| The load's tests of spares and of version 1 were removed. | Their code is gone, and the faults are played on shipped waiters. The floor that shows that a fault took effect went from 50 to 25 ms, and the ceiling stayed. |
| Four of the load's own tests begin later, or run alone. | They raced their own setup, and test no promise. Their limits are the same. For `TestReadsLeaveASilentServerAndStillCheckIt`, that cause is a guess. |
| The benchmark takes a 503 for `latest` in a halt, and calls a withholder's skipped round a lie. | The judge was wrong. The released API allows that 503 from a mirror that can reach no upstream. The judge does not check that condition, so read its separate count. |
| LM1's failing test was replaced. | It was wrong, since its files are also sound lists. P76 still notes the limit. |
| The tests of LM2 and of closing times, and P58, changed. | Stricter. Most of the page's tests now click "I had the ID" by themselves, so they would not notice a needless question. |
| Two tests ask for the page uncompressed, and the scripts' forger also forges copies. | These restore what the tests did before. |

## Claims that outlast a handover
`TestClaimsOutlastAHaltAndAHandoverAndEveryMemberProvesThem` failed in CI, and `ebb4918a` changed it. A reviewer who wrote neither the change nor the pool judged it, by reading alone.

**The old test was wrong.** It took the last of 192 claims that it sent for the last to be registered, which no document promises. A mixed offer keeps what is promised.
Listed organisers go first. The first line, and the oldest claim of each line, keep their places, so the protocol's bound for a claim that stays first still holds, as do P56 and P60.

**The new test is stricter on loss,** since it wants all 192 stamps where the old one wanted one. It still demands that a claim is registered after the handover, and that the other members prove that one.
**Its first form was looser in time.** The backlog had had one limit of 90 s, and each stamp now had its own. So it got one limit of 90 s around the loop, which makes it as strict.

No test was found that assumes the old order. The fault scenarios count skipped blocks only for listed organisers, and look-ups are judged by ID.
A schedule of `lab/sim` has at most 13 IDs, all in one line, so nothing is shuffled there. But the shuffle does not use the member's seed, so a schedule with over 32 waiting claims could not be replayed.
