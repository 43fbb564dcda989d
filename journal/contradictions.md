# Where the documents disagreed

A review of `bd7d54a` found 36 places where two documents or help texts disagreed. Each was settled by reading the code. Only C6 was measured, and a test now covers C31's statuses of 400.
In seven, which are marked **Bug**, the product falls short of the stronger statement. That statement stays, except in C36's help.

| | subject | what is true | what changed |
| --- | --- | --- | --- |
| C1 | an unreadable signing record | It is not lost, and its member waits. | The runbook no longer lists it among the lost. |
| C2 | the pace after a halt | The reserve is 137 rounds, which are slow if 16 s late. | the runbook's figures |
| C3 | a sealed block that all have lost | The chain ends, and `resume` refuses. | GAMES no longer says that a resume replaces it. |
| C4 | a lost block that colluders decided | After `--give-up`, a member ignores their decision. | SECURITY has lost its extra step. |
| C5 | how far a lock reaches | One lookahead, since [it waits for the seal](bugs/DT15-lock-within-the-lookahead.md). | All say "a little over six minutes". |
| C6 | what bad mirrors cost a waiting client | **Bug:** 55 ms for each, and not 150 or 250 ms in all. | It is in [CK2](bugs/CK2-bad-mirror-keeps-its-rank.md). |
| C7 | what a mirror trusts | The chain's hash, and against retired keys its majority or pin. | [The first upstream](bugs/b1-first-upstream-trusted.md) has no say of its own, and the help gives the rule. |
| C8 | whether a server ends by itself | A leaver does, and so does one that would serve a disproved history. | P64 |
| C9 | which damaged files stop a server | The key, the genesis, `peers.json` and the settings. | ARCHITECTURE names all four. |
| C10 | taking rounds back | **Bug:** a slow clock with a faulty pin or majority still can. | [One liar](bugs/S3-wrong-clock-at-start.md) no longer can. The rest is in [KB3](bugs/KB3-slow-clock-and-mirrors-behind.md). |
| C11 | old disks | **Bug:** an old store is harmless, but old signing records can fork. | [M1](bugs/M1-old-disk-fork.md) heads the known issues. |
| C12 | more than 39 faulty | **Bug:** [K4](bugs/K4-members-take-turns.md) gives a true round in a halt. And no quorum of 81 can keep 42 colluders from forking. | The known issues have both, the second as M1. |
| C13 | learning a value early | Before it is due, 39 colluders also need fast honest clocks. In a halt they learn only overdue values. | GAMES names the clocks. |
| C14 | registering after the closing time | The page makes no ID for a past time, but registers one that it made in time, as a lotto must. | P79 |
| C15 | when `Register` fails | A conflict stops it, as it must by P39. | P56 and TypeScript's page |
| C16 | `status` with 39 down | It exits with 1 while a block is overdue, which is the warning of a halt. | P67 |
| C17 | which rows are broken | **Bug:** the full load [loses reads](bugs/KB21-briefs-load-loses-reads.md), and crowded cores make rounds late. P49 was kept in the newest run. | The known issues have both. |
| C18 | large committees | 300 members allow for 99 faults. 1,000 are [not shown to work](bugs/LB2-flood-holds-up-a-large-block.md). | P95 has the numbers, and is listed as broken. |
| C19 | from a list to its result | About seven minutes in all, of which registering takes two (calculated). | The README, help and guides no longer add the two up. |
| C20 | how many servers to list | Two relays give rounds, but [a draw needs a majority](bugs/KB13-draws-wait-for-a-majority.md). | The guide asks for three. |
| C21 | whether confirmations always apply | In both clients, they last for as long as the client stays on time. | TypeScript's page |
| C22 | whether a call outlasts an outage | One that needs a round waits. One that must know that a round is secret [cannot](bugs/SV2-next-past-its-deadline.md). | P91 and the guide |
| C23 | `--json` | `lock`, `unlock` and `draw stream` write raw bytes. | the changelog |
| C24 | the default settings | All commands but the servers read the installed file. | the help of those commands, and the guide |
| C25 | the import's flags | The later steps take them, but hide them from their help. | LISTS says so. |
| C26 | what `sign` needs | A lineage, if the operator key is newer than the draft. | its help |
| C27 | "unproven" | It is also the verdict for a file that holds more than the plan binds. | DRAWS |
| C28 | an offline check of a round | It proves the value, and takes any quorum's certificate, since it has no seal. | the help of `verify` |
| C29 | the same bytes | Rounds, transcripts and tiles have them. Seals, handovers and stamps need not. | the API's description |
| C30 | when a tile exists | Once its last round is out and the next block is sealed. | the same |
| C31 | the documented statuses | Every path gives 404 for another chain, and all but the page's give 400 for an unknown parameter. | the same |
| C32 | a long lineage in an export | **Bug:** clients read only 2 MiB of it. | It is KB29. |
| C33 | which upstream gets a draw | Two live ones do, the pinned one first, for up to 128 claims a block. | the example settings |
| C34 | a relay's settings | They are its flags, in a section `relay`. | the example settings |
| C35 | port 8081 | It is a mirror's, for metrics. | The guide's relay uses 8070 and 8071. |
| C36 | going back a release | **Bug:** `a16f3d4` has the same disk format, but knows no notices. | The help points to the changelog, and it is in [KB28](bugs/KB28-resume-undoes-an-old-handover.md). |
