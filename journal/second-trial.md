# A second trial: calls, exports, setting up and Solidity

Can a newcomer use these features from the documents alone? A model that had written none of them played that newcomer, at commit b115cf32.
It had the README, the pages and examples that it links, the systemd units and `--help`, and opened the source only afterwards. No person has made this trial.

Everything ran on two cores of one machine. Each server of the third task had a loopback address, and a mount namespace with its own `/etc`, `/var` and users.
So `setup` also got `--listen`, `--http` and `--metrics`. Each unit's `ExecStart` was run by hand as the unit's user, and the operator keys lay on the servers.

## What was done

| task | outcome |
| --- | --- |
| A die, a match with hidden cards and a ticket, from new programs in Python and in C# under Mono | Every call worked at the first try. Python also ran a keno series. A wrong secret, other terms and a late commitment each got 422. |
| Export, serve with `python3 -m http.server`, verify there and with no network, and use dates | It worked, on exports of one tile. Each of the four files was altered, cut and deleted in turn, and `verify` named it all 12 times. `export` put each deleted file back. |
| Four members with both chains, and two mirrors with a private authority | It worked, and so did a renewal of a certificate. |
| A fifth member, a move, and a lost machine restored from its backup at a new address | No file was edited. The others learned each new address within 4 s of the start or the seat. An audit over TLS then verified all 125 rounds. |
| The snippet of `evm/README.md`, on Hardhat 2, after a rehearsed theft of keys and a join | It ran unchanged, followed both handovers, and gave the mirror's value for the newest round. |

The guide gives a member eight commands, as it says: `sha256sum`, `install`, `keygen`, `setup`, `sign`, `genesis`, `systemctl` and `doctor`.
That leaves out building the release and carrying files. The release was built and its hash checked, but the servers ran a plain `go install` of the same commit.

## Where it stuck, guessed or was misled

| what happened | what was done |
| --- | --- |
| The steps for a move left out the chain for draws. The newcomer guessed its folders and `--for`, but kept the guide's `chown`, and that member ended with `permission denied`. Under systemd, `StateDirectory` should have hidden that. | The guide names the second chain. |
| On a mirror's machine `status`, `health` and `get` find the mirror, but `doctor` failed two checks of a member that was not there, and pointed to `keygen`. | It now names `doctor mirror`. |
| Without `--tls-ca`, `get` said to check `--url` and `--chain`, which were right. | It now names `--tls-ca`. |
| A ticket took a minute, and not the half that is promised. The devnet's rehearsal of a join had raised the lookahead of a chain for draws from 16 s to 44 s. `motion` itself leaves it alone. | The rehearsal keeps it. |
| `/ticket/find` called an honest ticket `withheld`, when given only its code. That is the rule, but the two guides did not say so. | They do now. |
| `export --to` with today's date is refused, and so is an export from a served export. Both messages were clear. | The guide says so. |
| A batch's code is longer than the guide's example. The Solidity page did not say where to save its snippet, or what `MIRROR` is. | Both pages say so. |
| A round number in quotes gets a refusal that names Go's types. A relay logs `mirror started`. `get` with no round, at a served export, says only `status 404`. | Left as they are. |

## What it does not show

The four members were started 30 s before their genesis, where the guide asks for 15 minutes. Their first round came 7 s late, and their third block took 29 s.
For those 40 s a devnet on the same cores was slow too, and `genesis` took 4 s, so other work on the machine is the likely cause. That is not proved.
One repeat of that start, with `--root`, had no warning in any member's log, and left the cores over 80% idle.

Nothing ran under systemd or its sandbox, or between real machines. Java, .NET, `--archive`, locks and an upgrade were not tried.
