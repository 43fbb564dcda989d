# The bias experiment, with early shares

[The first run](results/bias.md) was made before [the head start](head-start.md). Its coalition dropped every early share, so a repeat would have said nothing about them.
This page adds to [the plan](bias-side-by-side.md), and was committed before the second run. The bit, the band, the flags and the rules for a network that fails are unchanged.

**[The run](#the-run) gave 0.5019** over 100,000 rounds (95% interval 0.4988 to 0.5050), inside 0.5 ± 0.005. Guesses from early shares were right in 0.4994.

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

## The run
It was made once, at `3c43fcbb`, whose product is that of `cef68ca0`. The programs were built at `a698c894`, from the same source. Each of 32 networks had a virtual machine of 8 cores.
After three minutes about three quarters of the guesses had come in time, so the period stayed. No network was dropped, resumed or run again.

    tallylab bias --dir DIR --networks 32 --rounds 3125 --period 400ms --epochs-per-block 1 --timeout 6s --lookahead 48s --warmup 60s
    tallylab bias pool RECORDS...

| | rounds | frequency | 95% interval | chances |
| --- | --- | --- | --- | --- |
| **the chosen bit** | 100000 | 0.5019 | 0.4988 to 0.5050 | |
| choose | 57600 | 0.5007 | 0.4966 to 0.5048 | own block made at 1293 heights, aborted at 0, vouched for at 624, decided at 624 |
| abort | 14400 | 0.5025 | 0.4943 to 0.5107 | own block made at 258 heights, aborted at 56, vouched for at 87, decided at 87 |
| hide | 13600 | 0.5010 | 0.4926 to 0.5094 | own block made at 356 heights, aborted at 0, vouched for at 173, decided at 65 |
| cancel | 14400 | 0.5066 | 0.4984 to 0.5148 | own block made at 358 heights, aborted at 0, vouched for at 0, decided at 0 |
| withhold | 40320 | 0.4999 | 0.4950 to 0.5048 | dissented in 20165 rounds |
| corrupt | 39520 | 0.5042 | 0.4993 to 0.5091 | dissented in 19594 rounds |
| rush | 20160 | 0.5013 | 0.4944 to 0.5082 | dissented in 9579 rounds |
| right guesses from pooled keys | 100000 | 0.5006 | 0.4975 to 0.5037 | 97673 logged before the due time |
| right guesses from the epoch so far | 96640 | 0.4985 | 0.4953 to 0.5016 | 88654 logged before the due time |
| right guesses from early shares | 90528 | 0.4994 | 0.4961 to 0.5026 | 82021 logged before the due time, and 9129 acted on |

- Of 3360 heights, a colluder had the first place at 1090, where chance gives 1092.0.
- The coalition helped an honest block at 1188 heights, and refused to at 1584. Its own vouched block beat an honest one at 65, and lost at 108.
- It proposed at 1136 heights, voted against an honest proposal at 740, and offered negated dealings at 475. A forgery was decided at 0.
- It computed the value of 100000 rounds, and 0 times another was published. By its clock that came 23.192ms after the due time at the median, and 7.775ms at the earliest.
- Early shares reached the coalition in 90528 rounds. A member with a reader, on each host, opened 67816 of 99578 rounds with them.
- The other 255 bits lie from 0.4947 to 0.5052. Outside the band: 2, where chance gives 0.4. Their χ² is 241, where chance gives 255 ± 23.
- CPU a round: 20.9 ms an honest member (mean of 2592), and 264.9 ms the coalition and the tally. That makes 54.45 core-hours.

**Every check holds.** The band for this length is 0.5 ± 0.0050.

The networks lie from 0.4797 to 0.5206. [`results/bias-early-shares/`](results/bias-early-shares) has the chosen bit of every round, a plot, and one network's genesis and transcripts.

**One machine was too slow.** Its network fell 315 s behind, and ended after 27 minutes where the others took 22. It had early shares in time in only 256 rounds, so by itself it would be void. Its rounds count, as the plan says.
The next worst fell 31 s behind, and members logged a halt in two networks. [The first run's limits](results/bias.md#what-this-does-not-show) hold for this one too.

All four controls worked, at the same commit and flags, with `--rigged`. Each ran once.

| the weakness | rounds | the chosen bit | 95% interval | what else the checks found |
| --- | --- | --- | --- | --- |
| `masks` | 300 | 0.5000 | 0.4438 to 0.5562 | All 259 guesses from early shares were right, and 225 came before the due time. |
| `drop` | 1,050 | 0.8781 | 0.8569 to 0.8965 | 439 values changed after the coalition knew them. |
| `threshold` | 1,050 | 0.6495 | 0.6202 to 0.6778 | All 1,050 guesses from its keys were right. |
| `cancel` | 1,050 | 0.6067 | 0.5768 to 0.6358 | 30 forged blocks were decided. |
