# How an operator changes keys and members

## The problem
An operator key can give a seat away, so it must stay off the server. But only the server can prove that it holds new node
keys, and only a machine with a network knows who the members are now. A change is also rare and urgent: an operator may
type these commands once a year, or at night after a theft. And a valid motion can still halt the beacon, which then cannot
change back. The choices below were made by argument and by trying the commands. They have no speed to measure.

## What the offline machine is given
| option | verdict |
| --- | --- |
| The bare request | It cannot say who is a member or what the quorum becomes, so the signer would sign almost blind. |
| The request, with the genesis and the lineage as separate files | It is sound, but there are three files to carry, and two go stale. |
| **One draft that holds all three** | Chosen. The signer verifies the lineage in it, and words the change from that. |

The genesis in a draft need not be trusted. Every signature covers the chain hash, so one that is won with a false genesis
counts only on the false chain. An author can cut the lineage short, but cannot hide a motion that way, since the draft's number
would then be wrong. A draft has no field for a comment, and one with an unknown field is refused.

A draft can outlive an operator key, because a motion may go round for 30 days. `--lineage` brings it up to date.

## A thief writes the draft
The draft of a renewal is made on the server, which is just where a thief may be. The rules let a renewal replace the operator
key, and a thief can supply that key's proof. One careless signature would then lose the seat. A warning seemed too little, so
`sign` refuses unless the signer has the new operator key at hand too. A thief's *node* keys can only be told by their fingerprint,
so the runbook says to renew on a clean machine.

## The operator key in the ceremony
At first `keygen` left the operator key beside the node keys, with advice to move it. A key that was once on the server's disk
may stay there. Now `keygen` takes only the public half, and the card is signed offline with the same `sign` as everything else.
That makes three commands in place of one. The old way remains as `--rehearsal`, and `doctor` warns about it.

## Which valid changes are refused
- **Too few working members.** Newcomers are not counted, since nothing shows that their servers work until they have seats.
- **A lookahead that faulty members could outlast.** The 121st member already needs 9m34s in place of 9m32s (calculated). Raising it
  silently was considered, but operators should sign only settings that somebody chose, so the refusal names the flag to add.
- **More members than a block's span keeps up with.** With the defaults for 120, 130 are fine and 160 are not (calculated). The span is
  fixed in the genesis, so only a shorter timeout helps. Operators who plan to grow that far should choose larger blocks at the start.
- **A setting that changes tenfold,** which is more likely `2ms` typed for `2s` than a plan.
- **A renewal whose keys are not in the key folder.**

Only what a motion makes worse is refused, or a chain with poor settings could never change. `--force` skips these checks, because
the first rests on members' own word, and those who are about to be removed could play dead.

## What was nearly missed
A planned renewal is signed up to a term ahead. If the server is robbed meanwhile, the urgent renewal has the lower version, and
the planned one would later bring stolen keys back. At first `submit` only warned of that, which [was not enough](attacking-handovers.md).
Now the planned one lapses. `renew` picks a level above those handed in before, and `--level` does the same on a machine that has lost those files.

## Rehearsals and tests
A second command that changed a running devnet would have had to own the newcomer's process and ports. So `devnet --rehearse`
plays the changes itself, by running the real commands and showing them. The runbook's test reads the commands out of the pages
and runs them for four operators, each with a server folder and an offline folder. So a command that drifts from its page fails.

## Behind the runbook

[The runbook](../docs/RUNBOOK.md) and [the guide](../docs/OPERATING.md) say what to do. These are reasons and details that an operator in a hurry can do without.

- `status` calls agreement stopped after 4¼ minutes because 39 faulty members cannot make a block take longer. Nor can they make more turns fail than succeed. The log repeats the banner every 30 s.
  A member that wakes from a pause listens for 6 s before it reports a halt, so that it does not mistake its own pause for one.
- `--min-margin` wants 40 holders of the past so that one is honest. A fixed wait cannot replace it, because a member that is rebuilt during a vote has no record until that block is agreed.
- A low margin shows as lag because a round opens with its 81st share, so the slowest members set the pace.
- Planned renewals share one change of committee to keep the lineage short. `renew` never replaces the operator key alone, which is why that shows a thief with both kinds of key.
- Restoring a backup needs no signature and no block, so it works in a halt. Whoever has the old disk counts as one of the 39 until a renewal.
- A member that finds other keys in its folder ends with an error, and uses them from its next start. It cannot erase keys that were moved away.
- No program can tell colluders who claim to have lost their records from an accident, so the decision to resume is the operators'.
- A server waits at most three minutes for the clock, so that dead time servers cannot keep the beacon down. Keys serve one chain because their signing record belongs to it.
- A core for 25,000 reads leaves room for the rush after each round, and for the readers of a mirror that has died. A core for 2,500 streams serves each rank before the next is due.
  A client that finds the queue of `somaxconn` full loses a second. The 2.2 GB a year for claims hold up to 21 a block.
- A mirror resets a connection that its proxy has closed, so that short streams [do not use up the proxy's ports](bugs/AE5-short-streams-slow-nginx.md).
  It notices a new certificate within 0.1 s, and its log warns in the last sixth of a certificate's life.

## What `resume`, `keys` and `status` refuse
**`resume`** refuses if the member has a sound record, waits at another height or has worked on a later one. It also refuses if a server, a handover or either of the readers' two numbers shows the height
to be certified, or if enough members have resumed. It asks for a lineage because the two numbers may not show a handover. After `--give-up`, a member ignores the lost block's decision unless it gets the block.

**`keys destroy`** refuses unless the backup that holds both the old keys and the new is among those named, and while any key that only they hold may still be needed.
**`keys restore`** refuses another chain's backup, and without `--force` one that names no chain, unless a mirror shows that its keys have had a seat.

**`status`** ends with 1 in the states `agreement overdue`, `agreement stopped`, `halted` and `keys replaced`. Once round 1 is due a margin below zero gives 1 too, and so does a mirror that reaches no member.
A mirror times the blocks by itself, so a lying upstream cannot hide a stop. Not every wrong share is noticed. The column `KEY AGE` gives the age of everybody's keys.
A member that refills shows as `behind`, perhaps `no record`, `fetching the past`, and at last `ok`. Shares that were dropped on purpose do not count as missing.
`submit --force` skips the checks that rest on judgement or on other members' word. Members log `learned a member's address` after a move, and a mirror that has lost all its upstreams logs `no upstream gives this mirror new rounds`.
A member that was `quiet`, had just started or stood still names nobody in the log line of a late round.

## Small points of setting up
- `genesis` prints the committee's allowance for restored members as `old disks`.
- Only a member's key gets past the handshake on port 7400.
- A mirror believes `X-Forwarded-For` only from its `proxy`, and serves a renewed certificate as soon as that and its key match.
- A listed organiser's draws take its member's place in each block before any other, and no flood keeps its slips from postmarks.
- A member replaces the word `any` in `keys/guests` once it votes.
- `restore` ends with `still missing` and exit status 2 if no mirror had the records, or it was stopped. It ends with `no server gives chain` if the mirrors are down or serve another chain.
