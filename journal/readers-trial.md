# A reader's trial

A model that had not seen the project read only the README and the architecture page, in a clean clone of `fd2da008`.

## Trying it

`go install ./cmd/tallyglass` took 101 s from empty caches on 2 cores, where the README says about 2 minutes.
**The devnet, its lines to paste and Ctrl-C were not tried,** because the trial's time on the machine ran out. The tests were left out by plan.

## The promises, from those two pages

- One value for each round, and nothing lost in a crash: both appear to hold, by the README's figures.
- No bias: the figure given is for 5 colluders of 16, not the promised 39 of 120.
- A round every 5 s: not on crowded cores, and three open bugs can halt or stall agreement.
- Four of the six targets for speed are missed.

## Following one round

The path is `release.go` in `member/reveal`, `member/links.go`, the mesh's `mesh.go` and `read.go`, `member/services.go`,
`shares.go` and `service.go` in `member/reveal`, `store/store.go`, `api/history.go`, the mirror's `follow.go` and `next.go`, `api/wait.go`,
`httpd/broadcast.go`, `client/copies.go`, `beacon/answers.go` and `spec/round.go`. Every function that the model looked up exists.

| stumble | mended |
| --- | --- |
| The "whole rule" for sending a share was "sealed, and due". The code also limits it to the next 64 rounds, and lets it leave a period early after a majority. | yes |
| The path ended at the check against V, but `Wait` returns only after `verdictOnRound`. | yes |
| Only the table at the end said that `reveal` lies under `member/`. | yes |
| The architecture page uses "rolls", "parcels", "bundles" and "the engine" without explaining them. | no |
| The README's table does not explain "a late spare stream". | no |
