# The bias experiment, with early shares

[The first run](results/bias.md) was made before [the head start](head-start.md). Its coalition dropped every early share, so a repeat would have said nothing about them.
This page adds to [the plan](bias-side-by-side.md), and was committed before the second run. The bit, the band, the flags and the rules for a network that fails are unchanged.

## What the coalition now does
- It deals no part of the mask key. It fetches the honest parts, and unpads every colluder's value from them.
- From q − f honest early shares and its own, it interpolates the masked opening. It takes off what its own f masks interpolate to, and logs that as a guess.
- In the even rounds of the tactic `rush`, it acts on that guess. The odd ones go by its keys alone, as before.

Those guesses must not beat chance, and none may be a whole value. **The run is void unless half of its rounds were guessed so before they were due.** No early share leaves while a network is behind,
and in the first run the coalition had kept up in about 87% of the rounds. The report also counts the rounds that one honest member opened with early shares. On one machine the qth plain share often wins that race.

## The control
| option | verdict |
| --- | --- |
| Early shares with no mask. | The attacker would need no mask key, so a wrong key or base in its code would go unseen. |
| A mask polynomial whose later terms are zero. | Members refuse a commitment at infinity. |
| **Later terms that cancel in the sum of the honest parts.** | Chosen, as `masks`. Then f values lift the mask, and members' checks still pass. |

**That control is won by foretelling, and not by bias.** A value is sealed long before its early shares leave, so knowing it 200 ms early moves no bit. The lower end of the interval of right guesses must pass 0.55.
It runs for a tenth as many rounds as the other controls, since every guess is right.

## Trials
Each ran once, near `82041596`, on four cores that other work kept full. None is the experiment.

| beacon | rounds | guessed from early shares; before the due time | right | one member opened with them | the chosen bit |
| --- | --- | --- | --- | --- | --- |
| `masks`, 12 members, 200 ms | 63 | 42; 39 | 42, all as whole values | 14 of 41 | 0.444 |
| sound, 25 members, 400 ms | 300 | 285; 238 | 0.512 (0.455 to 0.570) | 150 of 287 | 0.493 |

The first lost a third of its rounds' head starts while a forged block held agreement up. So the control now has larger blocks, and meets no such height.
A first attempt at all four controls was stopped: with a load average over 100, the referee of `drop` had not finished its sums after five minutes.

On quieter cores, `tallylab bias controls --rounds 630 --period 150ms` then passed at `28fa2011`, in 6 minutes 23 s. The bit came to 0.86 in `drop`, 0.77 in `threshold` and 0.88 in `cancel`.
`masks` took 26 s of that, and all its 63 values were foreseen before they were due.

## A pilot at 120 members, and the period
One network played 240 rounds at `a698c894`, with every time doubled, on four cores that other work shared. **It was void:** only 92 rounds were guessed from early shares in time. Those were 72 of the first 89, and 20 of the rest, when the network kept falling behind.
The chosen bit came to 0.529 (0.466 to 0.591). A round cost an honest member 28.5 ms and the coalition 317, which at 400 ms would fill 6.6 of 8 cores.

The experiment's machines have their cores to themselves, so it starts at the planned 400 ms. After three minutes we look at how many guesses came in time, and not at the bit.
If that is under half, and time allows, all 32 networks begin anew with `--period 500ms --lookahead 60s`. The four controls run beside the experiment at 120 members, and not before it. This too was written before the run.
