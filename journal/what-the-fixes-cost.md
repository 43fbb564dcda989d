# What the fixes cost

Where a wrong answer could be ruled out only by waiting or refusing, the code now waits or refuses. These are the larger costs, and each bug's page in [the journal](README.md#bugs) has its own.
A figure is measured unless it says otherwise.

| the rule | what it costs |
| --- | --- |
| A member with an old or empty disk cannot fork the chain ([M1](bugs/M1-old-disk-fork.md)), or sign twice ([M6](bugs/M6-second-ballot.md)). | Agreement takes four more trips at each height, within the old lookahead, and the signing record grows by about 10 KB at 120 members. A member that restarts in the midst of a vote loses its say for a turn or two. With more than f members down or emptied it stops in some cases where it went on, until an operator resumes them. |
| A resume replaces no block that a reader has seen ([AX3](bugs/AX3-resume-trusts-a-cut-off-mirror.md)). | Every resume waits until the operator has two numbers from the readers. |
| Retired keys put no block in a server's past ([QA2](bugs/QA2-mirror-fills-a-forged-past.md)). | A retired committee's seals are fetched newest first. If no source holds one of them, nothing before it can be fetched. |
| A member whose blocks have run out hears its peers before it takes a block ([AQ1](bugs/AQ1-paused-mirror-takes-a-fork.md)). | Beside a silent peer, the recovery from a long halt waits for a second twice a minute (calculated). |
| A mirror hears its upstreams before each new block, whatever its clock says ([FO2](bugs/FO2-frozen-clock-holds-no-hearing.md)). | Each block costs about two more requests to every upstream. Beside a silent one, its seal and its block each come one or two seconds later, and with them stamps, and the rounds of a backlog (calculated). |
| A member hears its peers before each block or handover that it fetches, and before an agreed block once most of its links are new ([FO2](bugs/FO2-frozen-clock-holds-no-hearing.md)). | Each hearing is one call to every peer, or more for a handover, and takes a second beside a silent one. Every member holds one after its start, and after a renewal of most keys. A member that keeps up holds no others (calculated). |
| A member does so too, unless more than f peers have signed the block over links that it has had since its last hearing ([FO2](bugs/FO2-frozen-clock-holds-no-hearing.md)). | Each hearing is a call to every peer, and takes a second beside a silent one. An emptied member of seven waited about 4 s for three of them. |
| Read errors never cost a file ([the journal](unreadable-files.md)). | A server waits for a file that it cannot read, unless that is history or has a twin, and needs its operator if the errors last. |
| A server never takes back what it has served ([S1](bugs/S1-one-word.md), [S14](bugs/S14-members-take-back.md)). | A server that starts in a halt, or with no source in reach, answers 503 for `latest` until it has caught up. The past is still served. |
| Paused members that take turns end no halt ([TM1](bugs/TM1-paused-members-take-turns.md)). | A round that is over 3 s late already can wait about 1.4 s more for a sign of life from a quorum (calculated). |
| A client is on time while one mirror is good ([G8](bugs/G8-two-streams.md)). | A client holds a connection to every mirror in its list. So 40,000 clients with lists of eight need 24 mirrors, where they needed ten (simulated). |
| A slow clock does not make a client sleep through its round ([RD3](bugs/RD3-slow-clock-sleeps-through.md)). | A TypeScript client that waits for a distant round holds its streams all the while, as a Go client does. So does a visible page that counts down to a draw. A hidden one asks for that round every 3 s ([RE2](bugs/RE2-hidden-page-with-a-slow-clock.md)). |
| No round is called unpublished on one mirror's word ([G2](bugs/G2-false-not-yet.md)). | Such a denial asks every mirror. Beside a silent one it takes 0.7 s, or 5 s if the round is overdue. |
| No answer leaves before its lineage has been compared ([G3](bugs/G3-retired-keys.md), [Q6](bugs/Q6-retired-keys-forge-their-past.md)). | A silent mirror delays a client's first answer by 0.75 s. A client that only reads makes a handshake with each mirror about every 45 s (calculated). Bursts of reads from a retired committee's time take 30 to 60% longer. |
| No clock excuses a round from that comparison ([Q6](bugs/Q6-retired-keys-forge-their-past.md)). | A waiting client fetches every seal from every mirror, on its streams' connections. In the minutes before a handover, it makes a handshake or two for each block with each mirror that gives it no stream (calculated). |
| The store serves nothing that is not its block's ([K8](bugs/K8-leftover-shares.md)). | A read of shares or claims also reads the seal and hashes the record, which about doubles its work (calculated). |
| A list of entrants is read rightly or refused ([W2](bugs/W2-total-row-drawn.md)). | A script whose list is sound but looks misread needs [a flag](../docs/LISTS.md), and one in Windows-1252 needs `--encoding`. |

The members' protocol, the signing record and the key file changed their formats. [The changelog](../CHANGELOG.md) says what an operator must do.

## The fixes after `bd7d54a`
Each bug's page has its cost. The only one on the path of a read is [SV1](bugs/SV1-replaced-seal-is-immutable.md)'s, which asks whether a round may be called immutable.
We timed `go test ./internal/api -run '^$' -bench BenchmarkRead -benchtime 4s` before and after, in turn, on 32 idle EPYC cores. A read took 928, 972 and 901 ns before, and 852, 913 and 908 ns after, so no cost shows.
The brief's full load has not been played with the longer lists of upstreams.
