# Testing the wiring by dropping its pieces

The *wiring* is the code that joins a server's parts, and twice a reviewer planted faults of one line in it that passed every test.
Now every callback is required, and a tool, `lab/wiring`, drops each statement and field of the wiring in turn and lists those that no test misses.
A whole run takes about ten core-hours, so it is for after a change to the wiring, and not for every commit.

## Why not just test the planted faults

That was done after the first review, and the second found nine others. A reviewer samples, and the next slip will be somewhere else.

Making callbacks required is not enough either. It turns a forgotten one into a panic, but not one that is wired to the wrong thing or has no effect. So the tool
replaces a dropped function with one that does nothing, and not with nil.

## How the tool works

- **One build.** The obvious way is one `-overlay` and one build for each piece, which for 500 pieces is 500 links of a program that holds CometBFT. Instead the overlay puts every piece
  behind a switch, and an environment variable picks the one to drop. The programs can then also be copied to other machines.
- **Only the tests that reach a piece.** A first pass notes which those are, and they run with the quickest first.
- **Only the package's own tests.** The simulation and the scenarios would catch some more, but a test beside the code says what broke.
- **A test must fail, pass with nothing dropped, and fail again.** We first asked only for two failures. On a crowded machine one test that failed by chance then "noticed" pieces that it had nothing to do with.
  Even so, it did that for two pieces in the last run, which we count as survivors.

It leaves out lines of the log, help texts, and the passing on of errors. It does not change a value into a wrong one, only into none.

## What it found

| tests | pieces | survivors |
| --- | --- | --- |
| as they were, in the part of `internal/member` that a first run reached before we stopped it | 156 | 55 |
| with a dozen tests added for those | 528 | 124 |
| with tests added for the mirror and the flags too, and help texts left out | 517 | 64 |
| after two more tests, and one statement made simpler | 514 | 59 |

The second and third rows are whole runs, each of about 11 minutes on six machines of 8 cores. For the last row only the pieces concerned were tried again.
Six of the 59 are true gaps, in rare cases that cannot change a value. The rest are mostly seeds, logging, tidying up, and work that is only spared.

Some survivors were serious:

- Nothing noticed if the old committee's agreement was not ended at a handover. Two would then have shared one signing record.
- A member's `CaughtUp`, its limits on readers, and most of what it tells the others of itself could all be dropped.
- A mirror could lose its TLS settings, its limits, its page, or its check of the latest round that an upstream claims. `--keep-shares` and `--organiser` could be ignored.
- A member that was given no address for its metrics could have served its profiles on every interface.

One of the planted faults was mended by removing the wire. The member used to tell `reveal` to forget decrypted shares when it erased keys, and now `reveal` looks for itself.

Our first test of resending shares on a new link caught the fault on a quiet machine, and missed it on a busy one. The likely reason is that the restarted member could still answer
with a round, and so set the others going. It now says nothing at all. We would not have known without running the tool after writing the test.

The pieces that still survive are in [survivors.txt](../lab/wiring/survivors.txt), each under its reason.

## Fields and hashes

A field that is added to a seat and left out of its hash would be accepted with any value that a server invents. Three tests in `internal/spec/fields_test.go` find the fields of the genesis,
a seat and a header by reflection, change each, and expect another hash. None was missing.
