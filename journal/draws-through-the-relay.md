# Draws through the relay

The relay had no call for a lotto, raffle, sample or bracket, so a program in Python ran the command for each step.

| option | why not |
| --- | --- |
| One call that commits and draws | After a lost answer, a second try could make a second draw. |
| The relay keeps lists and plans | It would need a disk, backups and a rule for who may read the bets. |
| A call names a file | Any program on the machine could then read the relay's files. |
| **A call for each step, which keeps nothing** | Chosen. `/draw/plan` sends nothing, so the caller stores the plan first, and every later call can be repeated. |

The price is that a call with a list hashes it again. So `/draw/prove` can stream every proof at once, and `/draw/winners` takes a ticket's proofs in place of the bets.
A receipt is also compared with the mirrors' round and stamp, which an offline check cannot do.

Measured with `lab/scripts/lotto.sh` from Python, for a million bets on two busy cores, once:

| step | relay | command |
| --- | --- | --- |
| check and hash the bets | 1.4 s | 1.2 s |
| register, on a chain for draws | 18 s | 18 s |
| one ticket's proofs | 2.2 s | 0.05 s, from the index |
| all classes and winners | 2.7 s | 1.3 s |
| one ticket's class, from its proofs | 0.05 s | 0.04 s |

Ten million bets fit in a request, but were not tried through the relay.
