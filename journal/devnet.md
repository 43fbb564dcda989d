# The devnet: ports, children and the genesis time

## Ports
Two devnets must run side by side, and a node that an outside tool kills must find its ports free when
it is started again, perhaps minutes later.

| option | verdict |
| --- | --- |
| bind port 0, close it, pass the number on | the system may give it to any outgoing connection, and 120 nodes make 14,280 |
| pass open sockets to the children | `argv` alone could not start a node again |
| an address in 127/8 for each devnet | Linux only |
| a slot of ports below the ephemeral range, whose first port the devnet holds | chosen |

The held port is a lock that the kernel gives up when the devnet dies. A resumed devnet takes its old
slots if they are free, so URLs last. Addresses are not in the genesis, so it can move if they are not.

## Children
On Linux the kernel kills them when the devnet dies, even by SIGKILL. `go run` removes its program at
the end, so the devnet keeps a link to it, and `argv` names that. `go run` also dies of a signal without
passing it on, so a devnet started that way watches its parent.

## The genesis time
The 5-second promise rests on a full buffer, so genesis must wait for it. But the time is in the chain's
hash, and is fixed before any node starts. It is therefore an estimate: the heights that begin before
genesis, times the CPU that an epoch takes, over the cores, with 60% to spare. `--warmup` overrides it.
If it is too short, the first rounds are late, and nothing is wrong with them.
