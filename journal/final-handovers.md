# A handover that no resume can undo

## The problem, and how we knew
`resume` lets members vote again at a height, so it can replace a block that is certified and not yet sealed. That is harmless for the block's values, which
nobody has seen. But a block also *handed over*, and readers and servers act on a handover as soon as it is certified. Five open bugs came from that:
[AQ5](bugs/AQ5-replaced-handover-fools.md), [UG1](bugs/UG1-replaced-plain-block-denies-a-handover.md) and [CM9](bugs/CM9-resume-replaces-a-readers-handover.md)
held a replaced handover or its replacement, and [F4](bugs/F4-resume-ignores-the-lineage.md) and [UC1](bugs/UC1-lost-decision-returns.md) ended the chain sooner than risk one.
Each had been mended in part, and each mend had opened the next.

## The options
| option | outcome |
| --- | --- |
| Count a handover only once it is sealed | The new committee makes that seal, while the old one seals the replacement. A model finds both sealed. |
| Numbered restarts, signed by operators | A reader that has not heard of the restart follows the hidden committee, so the fork remains. |
| Weigh a handover against later headers | This was built. A mirror gets the same bytes whichever of the two was replaced. |
| **Carry a change out one block after it is recorded** | Chosen. The handover's certificate seals its notice, so every block of that height names the same committee. CometBFT delays its changes likewise. |

To bind the notice to its block, a new header field would have changed every reader. A claim under a reserved key changes none.

## What each rule gains by itself
[The model](../lab/model/notices.go) has four seats, one colluder that signs everything, and a newcomer. With all the rules it finds no harm in 279,383 states of three
heights, nor in 831,967 states of two heights with tips and lost blocks. `-large` adds a fourth height, with 9,040,147 states. Each row takes one rule away.

| without | the model finds |
| --- | --- |
| the block of notice | two lineages |
| the claim that binds the notice | two lineages |
| "the member never took part above H" | two values |
| "nobody is resumed at H − 1" | two values |
| "nobody is resumed at H + 1" | two values |
| keeping the records when tips are given up | two values |
| giving a block up | a dead end |
| replacing a tip by a seal | a dead end |
| the operators' choice between two tips | a dead end |

The model has one vote for each height, so its dead ends are close to being true by definition. The evidence for those three rows is the simulation's `TestResumes`,
in which whole members replace a plain block, a notice or a handover. It finds four planted flaws: no notice, no replacing of tips, an old decision that is taken again, and members that keep two decisions.

## Wrong guesses
- **The condition for a safe resume looked only downwards:** nobody *was* resumed at H − 1. The first model took a set of heights, which hid the order. Resume one member at H,
  and later another, who never reached H, at H − 1. Each resume meets that condition when it is made, and two blocks are sealed. So the rule names both neighbours.
- **The reserved key was to be zeros.** That is a point of small order, for which anybody can sign, so a stranger could have put a false notice in a chain before its upgrade.
  The first text that we tried in its place was a point of the curve too. The key is now a text that is none, and a test holds it to that.
- **A validity rule is not enough for fetched blocks.** A member that fetches the decided block only compares its header, and no header hashes the changes themselves. So deriving the header checks them against the claim.
- **Ignoring the old decision was to be enough for giving up.** But an old *value* stops a member from making blocks, and a colluder may hold several. And q old precommits, sent one by one,
  put the engine in its commit step for good. So the member takes no value without its block, and hears no precommit for a value that it has not taken.
  It must then fetch blocks before it votes, or a colluding maker could give a new block to too few.
- **Giving up was always to begin the height anew.** The simulation halted at 1 seed of 150: members check one block from each maker, and one that held no value had already made its one. It now keeps that block.
- **A replaced tip is not the only stale record.** The seal before it names the old block, and may pin other certificates. It becomes a hole, and the store refuses it if the old tip's file brings it back.
- **"Unless it gets the block" was to be harmless.** A review pointed out that colluders usually have the lost block. They give it, with its decision, to 39 honest members, help the other 42 to decide a new one,
  and sign neither. Nobody then holds a block, so there is no tip to choose, and giving up again only repeats the race. Signing every decision would split the tips. So all move to the least decision that any has.
- **Either of two tips was to be safe to choose.** The same review showed that one may be sealed in secret. Choosing the other is harmless only while the votes of the next height are kept, since the chain then halts again.
  So the steps keep those, and `--give-up` refuses a member that was resumed at the height before.
- **The old block's holders were to be too few to go on.** After a handover they can be a quorum of the new committee. The simulation's operators once chose the other tip there, and threw a sealed block away. Nothing forked, and the steps now look for the next height first.
- **Members alone were to refuse a handover that had no notice.** But if only a mirror or a reader knows of it, they would certify a plain block. So the command looks for the notice too.

## Blocks of the release before
A block that hands over holds the changes again, and no claim for them, just as it did before. So its encoding is the same, and only the rule for vouching is new. A value that was vouched for
before an upgrade is still decided and certified. Such a handover has no notice, so it cannot be given up, and a resume at its height can undo it as before. That concerns the one height that is open or unsealed at the upgrade.
The tip's file gains the notice only if there is one, so old files are read as they are. The claim's closing time is timely for its block, so that an older `audit` accepts it.

## What it costs
- A change takes one block longer, and only every second block can hand over.
- A motion that would leave no quorum in reach waits before its notice. After that it is carried out whatever happens, since waiting would halt the chain just the same. So members have a minute, and not seconds, in which to fail at the worst time.
- A block with a notice has room for 127 draws. Changes travel in two blocks.

## What is left
- Nothing can check that a resume is safe. The command prints the conditions, and when the next cue was due.
- Colluders that kept a replaced block can show it late, and split the members between two tips. That halts the chain until the operators choose one, and risks no value.
  We chose to have the others restore from the chosen member. If a merely certified block could displace a seal, any holder of the old block could change the proofs that a server gives.
- A reader that holds the seal which the lost block made still forbids a resume, with or without `--give-up`.
