# Attacking notices and hearings

[Notices](final-handovers.md) and hearings replaced many special cases with ten rules, most of which had only been argued. So somebody who had written
none of the code reviewed it before its release, as 39 colluders of 120 would, and as thieves of a retired quorum's keys who are among a verifier's sources.
Most of that was reading. A finding that is marked *tested* was shown by a small test of one package, on a fake clock. No devnet or simulation was run.

## What did not hold
| what the attacker does | the harm | shown | the answer |
| --- | --- | --- | --- |
| After `resume --give-up`, colluders give the old block and its decision to 39 honest members, help 42 to decide a new one, and sign neither. | The chain halted for good. Five more give-ups left the same split. | tested | Members move to the least decision that any of them has. |
| With the members split between two tips, colluders seal one in secret. | The runbook called either safe to choose. Choosing the other led to advice that gives two values. | read | The steps keep the next height's votes, and `--give-up` refuses after a resume at the height before. |
| Operators give up a block whose handover had no notice, and which only a mirror or a reader knows of. | Two lineages, at the one height that is open during an upgrade. | read | The command looks for the notice. |
| While restarted members redo a handover's block, one colluder shows the lost block's header. | A rival means that only holders confirm, and nobody held the new block, since all were waiting. The chain halted for good. | tested | A member confirms the block that its own agreement has certified. |
| Two thieves on a list of 119 show an empty member a handover forged by a genesis of four, while honest peers are slow. | The member stored it, since it went by the retired committee's f. | tested | The list counts too, if it shows that the beacon has more than doubled. |
| Where a block has several epochs, colluders pass its second header off as its first. | The true block had lasting rivals. | read | A hearing takes only first headers. |
| One mirror with no key pads known handovers to whole pages, and gives one every 0.6 s. | A Go client's first read took 7.8 s beside two prompt honest mirrors, on a chain of 12 handovers. | tested | A page is measured by the client's own copies. |
| Three mirrors of five, with no key, name a date far ahead. | A watch asked for blocks that do not exist. Its worst round of 37 was 5.4 s late, against 0 s with true dates. | tested | Servers cannot move the present forward. The worst is now 2.5 s. |
| Nothing: the chain has been halted for longer than its lookahead. | No server held a block of the present, so a client that wanted confirmations never got the committees. | tested | It also asks for the first block. |

The two halts have one root. Rules that are sound while a height has one decision were carried into the one place where it may have two.
The second lay between notices and hearings, so the tests of neither could have found it.

## What held, by reading
- **A notice cannot be forged, stripped or doubled.** Checking a block, deriving a fetched one's header and storing a tip each hold the changes to the claim. Changes have one encoding, and nobody can sign for the reserved key.
- **A notice cannot turn invalid.** Both blocks check it for the same height and committee, and a handover that is already known does not make its own keys look used.
- **No safe resume seals two blocks,** even if 39 leavers, who never take part in the next height, are among those resumed. Nor does one stop a client.
- **Erasing keys** needs more than f machines that name a later committee, and the largest f that is known counts.
- **A retired committee's block** is refused below the tip, and at the handover's own height any honest holder outweighs a thief.
- **Strangers who flood a member's calls** only slow its hearings, since the answers of successive hearings add up.

## What is left
- After any halt longer than the lookahead, and not only at a start, a mirror waits for its first upstream or for a majority. That first upstream is trusted, whoever runs it.
- A beacon that has grown, but not doubled, asks for fewer than 40 confirmations of what its smaller committee signed.
- In a committee of 4, 5 or 7, a member whose clock says that it is on time needs only f confirmations. A frozen clock, retired keys and silent honest peers can fool it.
- A member hears its listed machines and its unlisted linked peers, so the bound of 39 hostile ones is on both together.
- A beacon that has shrunk to a third never has enough witnesses to erase keys unaided.
- A handover that a resume undid before there were notices can still fool an empty member.
- Liars that are most of a client's list can keep its watch late. In the test that cost about 50 connections in 80 s, against 3.
- The TypeScript client was read only where the Go client had failed. The upgrade was read, and not run.
