# Who may end a server

**The problem.** SIGHUP ended a member, without a line in its log. Operators send it by habit after they edit `peers.json`. The shipped unit had `Restart=on-failure`,
and systemd counts SIGHUP, SIGINT, SIGTERM and SIGPIPE as clean ends, so the member stayed down. Go also ends a program with SIGPIPE when it writes to a
closed standard error, so a log collector that died took its server with it. All 120 operators follow one guide, so such a habit is a correlated fault.

**The rule.** Only an order to stop, or leaving the beacon, keeps a server down.

| option | what it covers | verdict |
| --- | --- | --- |
| Ignore SIGHUP and SIGPIPE. | Those two, under any supervisor, and with no restart. | Built. SIGHUP is logged, since its sender expects something to happen. |
| `RestartForceExitStatus=SIGHUP SIGPIPE` in the unit | Those two, under systemd, at the price of a restart. It misses SIGTERM, which the member catches, and then ends with 0. | No |
| `Restart=always` alone | Every signal. But a leaver has erased its keys, and would fail every 2 s for ever. | No |
| End with 143 after SIGTERM, or always give a leaver a status of its own. | Every signal. But scripts and installed units rely on status 0 in both cases. | No |
| `Restart=always`, with a leaver's status that the unit chooses (`--left-status`) | Every signal, and old units behave as before. | Built |

A stray SIGTERM is not far-fetched: members, mirrors and readers' commands are one program, so `pkill tallyglass` hits them all, and earlyoom sends it too.

**A wrong guess.** We first had the devnet catch SIGHUP always, to stop the servers that now outlast it. That would have undone `nohup`, because a handler replaces an ignored signal.

**What was run.** `TestOnlyAnOrderToStopEndsAServer` starts four members and a mirror on a closed log, and sends each SIGHUP. `systemd-analyze verify` accepts the unit. It was not run under a real systemd.
