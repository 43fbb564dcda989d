# Attacking the design before building it

**Problem.** A beacon fails silently: a biased value looks like any other. So the design was attacked twice on
paper and against a prototype, and once more while its tests were written. These guesses were wrong.

## The first draft

| we thought | but | now |
| --- | --- | --- |
| a member that lost its disk may vote again at a stalled height, after a wait | 39 colluders and 3 wiped disks then seal two sets | without its signing record it abstains, however long the stall |
| checking the subgroup of the opened point is enough | a share plus a small-order point spoils the opening and passes its own pairing, so the liar is never found | single shares get the check too |
| deciding a certificate makes all bytes identical | a mirror can be fed another valid certificate | a later header pins it, and mirrors check seals |
| faulty proposers cost about 78 timeouts | adjacent ones cost 741 (measured), and could propose blocks too thin to refill the buffer | the first turn moves on by f a height, and every block is full |
| releasing a share once a majority has is harmless | 22 bad clocks would open the whole lookahead | at most one period early |
| encrypted shares can go after 30 days | they cannot be recomputed, and an auditor wants them | kept by default |

## The mends, read against CometBFT's source

- We rejected thin proposals by the local clock. A block could then turn invalid while members were locked on
  it. No rule of validity may expire.
- We abstained whenever the record or the log was missing. At genesis that is everybody.
- We assumed that mirrors had the pinning header. Nothing served it until a minute after they needed it. Hence
  the seal.
- We planned a lookahead of 15 minutes, counting dead proposers only. Live ones waste more, and it became 26.
  The present rotation brought it to 11.
- We caught up at full speed after a halt. That spends the buffer on which the 5-second promise rests. Hence
  the reserve.

## Writing the tests

- The reserve was rounded down. At 7 members it covered 12.0 s of a worst height of 12.07 s.
- Private keys hid from `%v`, but not from `%d`, `%#v` or a JSON log.
- A dealer proves that it knows its secret p(0), and the number ρ that encrypts its shares, where R = ρ·g1.
  We had said that the proof for ρ is what stops a dealer from steering R. The steering that we could carry out
  also breaks the proof for p(0), because the public check ties the two together. The one attack that only the
  proof for ρ stops is reusing the R of an opened round, and we know no harm in that. The proof stays: it
  costs little, and the argument for secrecy uses it.
- Simulated with every turn at its slowest, 39 adjacent colluders leave 110 s of the buffer. With CometBFT's own
  rotation and the same settings, blocks come up to 30 minutes late (`go test -v ./internal/schedule`).
