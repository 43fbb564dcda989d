# KB1: Retired keys stopped the contract, and can forge a round that it has not seen

**State:** fixed in part. **Found by:** a review. **Test:** `evm/test/thieves.test.js`, whose last test is expected to fail

**How it showed.** The keys of any past quorum could sign a rival handover. That stopped the contract for good, and the example raffle then kept its stakes.

**Fix.** A handover can be contested for a week after the contract has followed it, and is then final. The raffle gives the stakes back once the contract has stopped.

| option that lost | why |
| --- | --- |
| Never stop | A forger who is first would have the contract for good, even while somebody shows the true handover. |
| Count the week from the handover's epoch | The forger chooses that epoch, and would choose one that is a week old. |
| Refund after a timeout | It would pay the losers for holding the draw back. |

**Cost.** A forged handover that nobody contests for a week is final. A new contract can be stopped by any past quorum in its first week. Thieves who stop it within the week can turn a lost raffle into a refund.

**What is left, and why no fix is possible.** Thieves who are the first to bring an epoch of their committee's own time get their value. So do thieves of the last committee that the contract knows, if nobody passes the handover on.
In both cases the forged proof is just what an honest caller would send in a world in which that committee had dealt other secrets. A contract sees only its calls, so it must treat the two alike.
Refusing a retired committee's new epochs would close the first case, but would strand every stake whose round nobody had brought in time.
