# One hearing for all who verify

## The problem

Retired keys still make valid signatures, and nobody can prove that they were erased. Each time that a tester fooled a server with them, the fix added a rule.
Mirrors and members ended up with hearings by the clock and hearings by arrival, doubts, comparisons, witnesses and absentees, four kinds of marker file,
and waits of 1, 5, 10 and 30 s. Three bugs stayed open, and each page argued that no fix was possible:

- [J9](bugs/J9-empty-mirror-first-lineage.md): a server whose honest sources were silent for a second took a forged history.
- [SE1](bugs/SE1-absent-upstream-ends-a-mirror.md) and [AQ4](bugs/AQ4-short-list-lowers-f.md): because it might have been fooled like that, a single thief could end it.

All three arguments assumed that a server must take what one source shows. It need not. A server has no deadline at its start, so it can wait.
Once it cannot be fooled by a few, it need not end for a few either.

## The design

`hearing.Machine` is a table of what each source has proved and when it was asked, with no clock or socket. `fetch.Hearings` drives it for mirrors, members, `restore` and `audit`.
[The protocol page](../docs/PROTOCOL.md#changing-members-and-keys) has the rules, as H11 to H13.

| role | K | what confirms | who can end it |
| --- | --- | --- | --- |
| member | f + 1 machines, always | holding, or naming the signers as newest | f + 1 machines, by the largest f |
| mirror, late | its first upstream, or over half | holding alone | as many, or two lineages of which it holds neither |
| mirror, on time | none, unless there is a rival | holding alone | the same |
| `restore`, `audit` | over half, for 2.5 s | as for a member | any one server |

## Where the first draft was wrong

The draft's rules were only argued. These did not survive.

1. **"A source confirms by naming the committee as its newest."** An honest source that is behind names a retired committee. A mirror and its own member share a site, so they are cut off or set up together,
   and the pinned member then confirms the thief. The search finds that in its first schedules. A mirror's sources now confirm only what they hold, which needs no clock and no freshness.
   Asking for a lineage's `total` in addition would not do: after a restart of all in a long halt, nobody names one until the backlog is cleared.
   Members must keep naming. If colluders give a certificate to one honest member alone, 40 holders never come. So a member that is behind counts among the 39 on a list.
2. **"A mirror ends if the objector had missed its last late hearing."** Every start is late. So a thief that is silent at a start could still end the mirror, which is SE1 again, and a mirror that was fooled
   with a frozen clock would never end. Now the same K that can confirm can also end it. That needs no list of absentees. One that an earlier release wrote is still honoured.
3. **One hearing for a handover.** A handover that a hearing brings has arrived after that hearing began. A verifier that freezes between the honest answers and the thief's would count stale words for it. So it gets a second hearing.
4. **A member's hearing by today's `WantLineage`.** Its answer holds a whole handover, and calls over 2 KB wait for a budget that strangers can use up. That cost nothing while a hearing could fail, but would now halt a restarted member.
   `WantWord` and its answer stay under that size. Mirrors keep to the old routes, since they are upgraded before their members.
5. **A majority for `restore`.** With it, a restore from one good mirror beside one dead or lying one waited for a minute and failed, in two old tests. That is the case that `restore` exists for.
   It goes on after 2.5 s, still waits for every server before it ends, and names those that it has not heard. The member's peers end it if it was fooled.
6. **"A member always needs 40", and then "f + 1 of the committee that it holds".** The first is no rule for other sizes. With the second, a review fooled an empty member by two thieves among 119 peers, on a chain that had grown from four.
   Going by the list alone would let dead names halt a restart. So the list counts only once the member's blocks have run out. That was still too much: `TestMembersJoinAndLeaveWhileOneSleeps` halted with one fault, since a sleeper cannot know who has left.
   Now unknown names count only if they outnumber the seats. A member that has missed a growth to at most twice the size is guarded only by the old f.
7. **"Confirmations come only through the list."** `replace-all` failed on an erasure, as feared. Its first members are never told a newcomer's address, so the last of them had nobody left to call, and could take no block as a leaver.
   Peers that the list lacks now confirm over old links, by the argument that already spared agreed blocks a hearing. Each new link of such a peer costs one hearing, after which it is old. A restart loses them all.
8. **"With a rival, only holders count."** A review found that one colluder could then halt the chain for good, by showing the lost block of a handover that a resume had redone. Nobody held the new block, since all waited.
   A member now confirms a block that its own agreement has certified.
9. **"A member always needs f + 1."** `TestBrokenLinks` halted: with f down and a link broken, a member of four reaches one other. It sees just what it would beside one colluder with retired keys, so only a clock can help.
   Committees of four, five and seven now need one machine fewer while the clock says that no keys can have leaked. From eight members on, f + 1 are always in reach in that case, and nothing changes.
10. **"A mirror is late once its sealed rounds run out."** `amnesia-fork` and `wiped-fork` failed. Their mirror is cut off for a minute, and then has one live upstream of three, which is not its first. It waited for good.
    Polls already assume that keys leak no sooner than ten minutes after they retire, so a mirror now stays on time for that long. After a longer halt it still waits.
11. **"A restart may lose the unlisted witnesses."** `handover-power` halted for good in its first run, with no member down. Four of seven had been replaced, nobody had edited the first members' lists, and a power cut ended every old link.
    Those three then had two listed peers left, and needed three. Giving the scenario fresh lists would have hidden a halt that operators can meet, since one end of a link was always enough to dial it.
    Counting every link would bring back the thief of a frozen machine for all members. So an unlisted peer of the newest committee counts over a new link only while the clock says that no keys can have leaked.
    Our first mend let such a hearing make those links old. The test of a member that wakes with its clock unmoved then failed: the thieves had vouched for their own links, and their block needed no hearing.
    So such a member now holds one for every block. A review then found that a fooled `restore` gives a member a forged committee of unlisted names, so such words free no keys either.
    They can still confirm more of that forgery, until f + 1 listed peers end the member. A sleeper with a frozen clock, whose list has dropped f + 1 leavers, counts their thieves too, and relies on one honest peer that answers in time.
    The planted flaw `handover-trusted-links` went unfound for 18 minutes, because hearings now cover for it. It removes both calls now, and is found at the first sleeper's seed. After a longer halt a stale list still has to be mended.

Two ways round the hearing came up on the way. A mirror's probe and a member's `Newest` message both checked a round on the server's own chain, which then refused any earlier handover, the true one too.
The mirror now checks on a copy, and the member drops a round that lies beyond its blocks.

Two sealed blocks of one height do not stop a server, as the draft said. It follows the side that K hold, or a thief could stop every mirror that fills its past.

## How it was tested

- `TestNoScheduleGetsAForgeryTaken` plays 20,000 schedules in each of five worlds against the machine. The adversary orders, delays and drops answers, decides who is behind, and pauses the verifier, with its clock running or frozen.
  `TestTheSearchFindsFlaws` puts in nine flaws, and each is found within 63 schedules.
- `TestThievesWhoRuleTheNetworkFoolNoServer` does the same to the real driver, store and certificates, for a mirror and a member, and wants the true block taken once all is calm.
- `TestThieves` in the simulation takes both copies of the lineage from a real member, and lets it reach only thieves. With K lowered to f it forks.
  At first it did not, which showed that the simulation had quietly swapped the harm for a milder one.
  Later the flaw went unfound in 80 schedules, since the judge counted the thieves as colluders and so excused the fork. Without that excuse, the sound code forked in 3 of 18.
  In the one that we traced, unlisted thieves had answered the second of a hearing's two calls to an honest address, which gave them f + 1 listed ones. With both calls at one machine, all 18 pass and the flaw is found at the second.
  The scripts of `TestHandovers` still have such calls, and their 40 schedules with thieves pass without the excuse.
  The simulation used to run members without their hearings. They are now part of every schedule. It still has no mirrors.
- At 7 members, `replace-all` and the four `handover-*` scenarios passed with two cores each, as CI gives them. Seven such clusters on five cores had all failed at their first handover,
  with blocks that took 30 s. Nothing was played at 120 members, so the load of the calls there is not measured.

## The main job, before and after

The release a16f3d4 and 5168e16 ran in turn on a virtual machine with 32 EPYC cores. Each used its own
`tallylab bench --members 120 --mirrors 5 --rate 300000 --waiters 40000 --shipped --uplink none --lookahead 166s --warmup 14s --read-warmup 4s --rounds 20`. No run missed a delivery or gave a wrong answer.

| | a16f3d4 | 5168e16 |
| --- | --- | --- |
| lag p99, ms | 205, 219, 94, 94 | 156, 108, 94, 93 |
| read p99, ms | never, never, 520, 541 | 3,080, 655, 606, 557 |
| reads that failed | 3.3 million, 2.2 million, 0, 0 | none |
| the host's share of the machine, % | 19.5, 18, 0.2, 0.9 | 12.6, 0.8, 0.5, 1 |
| lag p99 with long polls, ms | 91, 120, 78, 84 | 92, 85, 94, 81 |

This shows no loss and no gain, since the release's bad runs are those in which the host took most. Every run named the load as a bottleneck.
A first attempt collapsed on both commits, in all eight runs. It had Linux's default range of ephemeral ports, and the search for a free one took 77% of the CPU. The runs above widen it to 10000 to 65535.
The benchmark also ends with status 0 though reads have failed.

## What it costs

Without tests, about 1,450 lines went and 1,650 came, beside the machine's 320. So the servers' side has one rule where it had several, but it is no shorter.

- A mirror that starts while its first upstream and half of the others are dead waits. Before, it served.
- A member with fewer than f + 1 other machines in reach takes no block, and every member now asks before it erases keys.
- A healthy member holds one hearing after its start, and one for each handover. A mirror holds two a block, as before, and each waits 0.75 s for a silent upstream, where it waited 1 or 2 s.
- Erasing goes by the largest committee that there ever was. After a shrink to a third of that, old keys wait for the operator's word.
- The rules rest on handovers being final. One that a resume undid under an earlier release would be confirmed for an empty member by honest peers that name its signers, and would keep a mirror waiting.
- A block of a retired committee no longer waits 5 s for a later one.

## Rules H11 and H12 in full
- **H11. Retired keys.** A server stores a retired committee's block only once it holds the next, which hashes it (`history.Checker.trustCertificate`). For the newest end of its history it holds a *hearing*.
  That asks every source for its newest committee and for any headers that are needed, and waits until all have answered, or for 0.75 s (`hearing.Machine.Judge`).

  Only a hearing that began after a seal, block or handover arrived counts for it, whatever the clock says.
  Late answers count, so a hearing that lacks confirmations asks again only those who have answered in vain. Copies of a block of one epoch share the first one's hearing.
  A hearing also covers the newest committee's older seals for one block's time. While any source has proved a handover that the server lacks, it takes no block.

  A handover is proved only by its certificate together with the operators' signatures on its changes (`spec.Committee.CheckOrdered`). A known one must match the held one.
  A source whose handovers do not fit on is read from the genesis, and then rests from such reads for as long as that one would take at 8 KB/s.
- **H12. A member's confirmations.** A member calls everybody in its list of peers, and needs f + 1 machines to confirm, where f is that of the newest committee that it holds.
  Names that lead to one address count once, and the member itself not at all.
  - A peer confirms a block or handover by holding it or having certified it, or by naming its signers as the newest committee. If somebody has proved a rival, or the block is older than the newest handover's, only holding counts.
  - A peer holds only the handovers that lead to the committee which it has named, whatever later calls to its address bring.
  - If the member's blocks have run out, and the list has more unknown names than that committee has seats, those count as seats too.
  - In a committee of four, five or seven, one machine fewer suffices from the member's first confirmed block until ten minutes after its blocks have run out.
  - A link is *old* once a later hearing has shown its keys in office. An agreed block needs no hearing if more than f peers have signed it over old links (`member.Services.mayTakeAgreed`).
  - A peer that the list lacks is asked over its link, and counts as a machine of the list. That link must be old, or the member's blocks must have run out less than ten minutes ago, if at all. The second kind makes no link old, and does not count for erasing keys.
  - Two steps cannot be undone, so there f is that of the largest committee or of the list. The member erases keys only once f + 1 machines, whose names have a seat somewhere in its lineage, name a later committee (`member.Services.noteWitnesses`), and ends only if as many contradict its store.
    A committee that so many have named is *witnessed*. For erasing, the member may then also count as if that one had founded the chain, leaving out the names that had lost their seats (`member.Services.beyondCollusion`).
