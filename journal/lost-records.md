# How a member that has lost its record votes again

## The problem
A member keeps a small file, its [signing record](signing-record.md), which stops it from contradicting its own
votes. Disks die, and an operator then rebuilds the machine from the keys alone. If such a member votes again at a height
where it has voted before, it does a colluder's work without knowing it. If it waits too long, it counts as faulty, and a few
rebuilt machines halt the chain.

So the member has to learn from the others, 39 of whom may lie, a height at which it cannot have voted. Below, n is
the number of members (120), f how many may be faulty (39), and q the quorum, n − f (81).

## Version 1: wait out two heights
The member asked q − 1 others for their newest decision, and abstained through the highest + 2. Three reviews and 47
fault scenarios passed that rule. It had two flaws, and both were reproduced on running members.

- **It forked.** The 80 answers can come from 39 colluders, 39 honest members that have been cut off for a long time,
  and two more that were rebuilt too. All of them report an old height. Together with the member they are a quorum, and they
  decide a height a second time.
- **It halted for good.** Rebuild 39 members, and then one more. All 120 are up, but 40 are waiting for heights to pass,
  and no height can pass without one of them.

## The first draft of version 2: ask who has vouched
In version 2 a block is checked before consensus begins. Members that find it sound *vouch* for it, and q of their signatures
are a *voucher*. Nobody votes at a height without holding a voucher for it, and a member's record *notes* the highest
height at which it has vouched.

That gives a lost member something to ask about. Had it voted at height H, then q members had vouched there, and at least
q − f of those were honest. That leaves only 2f members who could deny it: f colluders, and f honest ones that did not vouch.
So if 2f + 1 others say that they have not vouched at H or later, it has not voted there.

But the member may itself have vouched before the loss. To keep the count right for the next poll, its new record had to claim that it had
vouched at H. **That claim was the draft's flaw.** After 39 members have returned, all 39 say "I have vouched at H", although nothing
has happened at H. A second wave of 39 finds only 42 members who say otherwise, and needs 79. It has to wait for the next
height, and a third wave in that time halts the chain. The draft was safe in a model of one height, but that model never asked
whether members get back.

Simply dropping the claim forks. A colluding maker collects signatures slowly, while one signer after another loses its record and
returns. In the end it holds a voucher that too few remember.

## Options
What is needed is that the signers of a voucher all remember it *at the same instant*. After that instant no poll can
succeed at H, so none of them can forget.

| option | why it lost |
| --- | --- |
| a test by the wall clock | Safety would depend on clocks. A wrong clock may cost time, but never a right answer. |
| a timed lease | Safety would depend on clocks here too, and a paused process can outlast any lease. |
| crash vectors, in which members pass on how often each has been rebuilt | They cost n² messages. |
| a double collect, in which every member asks all others twice | It also costs n² messages. |
| **vouching in two steps, through the maker** | Chosen. It needs no clock, and adds one round trip and 2n messages (calculated). |

These were weighed on paper, and only the last was built.

## What was chosen
1. A member that has checked and saved a block **notes** the height: in its record if it has one, and always in memory. It then
   sends the maker a random **token**, which is good only for that height and only while the process lives.
2. The maker sends back the **roll**, which is the list of tokens. A member signs the header and the roll's hash only if its
   present token is on the roll. A voucher is q signatures on one roll.
3. A member without a record **polls** the others with a nonce, a random number that it draws for this process. Those with records answer
   with the height that they have noted. When 2f + 1 have answered below the height H that it has entered, it writes a record. That
   record votes from H on, and notes H − 1 or what this process has noted, whichever is higher.
4. A member that starts with a record first hears from q − 1 others. Until then it neither votes nor answers from the record.
   If one of them shows a vote that the record lacks, the record is an old copy, and is set aside as lost.
5. If too many records are lost for polls to succeed, an operator can `resume` a member at the height H that nobody has certified. Its record
   then votes from H on, and notes H.

**Why it is safe.** Take the instant at which a voucher's roll was written. Each honest signer had sent its token by then, and its process
lived on until it signed. So at that instant at least q − f honest members were running and had noted H. We claim that none of them ever
again holds a record that notes less. Consider the first to write one. It cannot be the process that was running then, since that one
remembers H. A later process has a later nonce, so all its answers were given after the instant, and only 2f members can then answer below H.
So there is no first. A member that voted at H did so after that instant, and the same count keeps it from returning at H or below.

**Why waves can return.** A rebuilt record no longer claims anything about H. So between heights, a member that has just returned
helps the next wave as well as any other.

## Attacking it on paper
The rules were attacked while they were being written, and their first wording had these holes.

| hole | what colluders could do | mend |
| --- | --- | --- |
| A token lasted as long as its process. | Write the roll for H from the tokens of H − 1, before anybody had noted H, and then fork as if there were no roll. | Each height has a new token. |
| The nonce lasted as long as its process. | If a record was set aside after the member had voted, the answers from its start would let it return at once, and vote again. | Answers from before such a loss do not count. |
| `resume` took any height. | An operator who is a minute late names a height that has since been certified. That member then understates what it has noted, like a 40th colluder. **f colluders and one such member can fork.** | A running member refuses a resumed record for a height that it has left, and keeps what it has noted. |
| The maker wrote one roll. | Send tokens early and never sign, so that no roll gets q signatures. | The maker writes new rolls as tokens come, and keeps counting signatures on the earlier ones. |

## The model
[`lab/model`](../lab/model) states each rule as one small function, and visits every state that a small committee can reach.
There is no limit on restarts or lost records. Messages may be delayed for any time, and a member may fall back to any old height.
Its [package comment](../lab/model/doc.go) says what is simplified, and why that can only help the attacker. In every state it checks that:

1. no member has voted at one height under two records, unless it was resumed;
2. no two blocks can be certified at one height, while colluders and resumed members together are fewer than 2q − n (42 of 120);
3. if no height is under way and at most f members are silent or without records, all of the latter can return;
4. if at most f are silent or without records, a quorum can vouch and vote.

All hold in each case below, and the counts are measured. The second is not checked in the rows marked *, which resume more members than it allows.
In an *eager* search members vote as soon as they may, and records are lost but not rolled back, which makes far fewer states.
Six members are 3f + 3, as 120 are. On 2 cores `.ci/run model` took 145 s and 1.5 GB (measured).

| members | colluders | resumed, at most | heights | search | states | runs in |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 1 | 0 | 2 | full | 169,764 | `go test` |
| 4 | 1 | 0 | 3 | full | 5,806,451 | `.ci/run model` |
| 4 | 1 | 0 | 4 | eager | 226,528 | `.ci/run model` |
| 4 | 1 | 3 * | 1 | full | 26,064 | `go test` |
| 4 | 1 | 3 * | 3 | eager | 3,289,469 | `.ci/run model` |
| 4 | 0 | 0 | 3 | eager | 926,404 | `.ci/run model` |
| 4 | 0 | 1 | 2 | eager | 818,311 | `.ci/run model` |
| 6 | 1 | 0 | 1 | full | 43,093 | `go test` |
| 6 | 1 | 0 | 3 | eager | 4,520,364 | `.ci/run model` |
| 6 | 1 | 1 | 2 | eager | 3,440,542 | `.ci/run model` |
| 6 | 1 | 2 | 1 | eager | 78,257 | `go test` |
| 6 | 1 | 2 | 2 | eager | 15,436,414 | once, by hand (4 minutes) |
| 7 | 2 | 0 | 1 | full | 277,068 | `.ci/run model` |
| 7 | 2 | 0 | 2 | eager | 4,902,906 | `.ci/run model` |
| 7 | 2 | 2 * | 1 | eager | 368,306 | `.ci/run model` |
| 7 | 1 | 1 | 1 | eager | 1,149,101 | `.ci/run model` |

A model that finds nothing may be asking nothing. So 23 tests each put in a wrong rule, and must find a counterexample. They include
version 1's fork (12 steps) and its halt (3), the first draft's stranded wave (3), and the first three holes above. Two more show that the
limits are exact: one colluder more than f forks, and so do 2q − n colluders and resumed members. `go test -v ./lab/model` prints them all. This is the fork
when vouching has no roll, among honest members A, B and C and one colluder:

     1. A checks a block of height 1; signed by A
     2. A restarts without its record
     3. A has heard B, C and every colluder below height 1, and writes a record: votes from 1, noted 0
     4. B checks a block of height 1; signed by B; that makes a voucher
     5. A votes at height 1
     6. B votes at height 1
     7. B restarts without its record
     8. B has heard A, C and every colluder below height 1, and writes a record: votes from 1, noted 0
     9. B votes at height 1
    10. C votes at height 1
    Now two blocks can be certified at one height.

## Wrong guesses
- That q − 1 answers are always too few. They are where n is 3f + 1, since q − 1 is then 2f. At 120 they are 80, one more than
  is needed. Version 1 forked because of what it asked, and whom it believed, and not because of how many.
- That a fork after `resume` always takes 42 members who collude or were resumed. That holds only if each was resumed at the right height.
- That the model could follow every answer and vote by itself. Four members over two heights then made 495,578 states, and six or seven
  did not finish even one height in a minute. Keeping only the answers that can still matter, and the eager search, brought those within reach.

## What is not covered
- The model checks the rules, and not the code. It takes Tendermint's own safety as given, and knows of one committee only.
- A rollback that none of the q − 1 proves counts as a colluder. So does a second machine that runs with the same keys, or a process
  that is restored from a snapshot of its memory.
- If a member has lost its whole disk and is cut off, only its operator can see that the height given to `resume` is old. A member that is resumed
  at an old height counts among the f colluders.
- A member that loses its record while a height is under way may have to wait for the next. If more than f do, the height stops until operators resume some.
- If 42 honest members lose their disks within one height, a voucher may survive whose block nobody holds. After `resume`, a colluder could have
  that block decided, and it could never be certified. That is beyond f faults, and was found on paper: the model has no blocks.

## Several decisions after giving up
Under [rule R1](../docs/PROTOCOL.md#resumes), a height that members have given up can have several decisions. The member keeps passing its own on, and moves to any whose name is less, so that all come to sign one block (`order.height.yieldsTo`).
