# A smaller product: the commands, draws and tickets

**The problem.** The product had 97,245 lines of Go, and the aim was 85,000, with no check, comment or feature dropped.
The commands, `draw`, `ticket`, `game`, `lock`, `internal/ops` and `internal/calls` had about 32,700 of them.

**The aim was missed.** This part lost 30 lines to simplification, gained 46 by two fixes, and gained 151 by a split that halves its largest package.

**How we looked.** We ran `deadcode ./cmd/tallyglass`, and searched for runs of six equal lines. We read most of the commands and of `ticket`, and `calls`, `audit`, `export`, `ledger` and `devnet`.
Of `draw`, `game`, `lock`, the rest of `internal/ops` and `js/src`, we read only what the fixes touched. Lines are those of every Go file that the program links, from `68920fde` on.

## What changed

| change | Go | TypeScript |
| --- | --- | --- |
| No wait for the lease of a Node office of `bd7d54a`. The folder that a killed one left as its lock is still removed. | −14 | −7 |
| The commands and the calls share how an ID is read, how a round is awaited, and the fields of a plan, a receipt and a claim (`internal/calls/values.go`). | −1 | |
| One reader of `--drum` for three, one opener of standard input for three, and one wait for a stamp for two. Two copies of `history.IsLie` went, and `backup.Read`, which only a test called. | −15 | |
| What all commands use left the files of draws, tickets and audits, for files with one job each. | +81 | |
| `cmd/tallyglass` became three packages. | +70 | |
| [OC4](bugs/OC4-failed-write-gives-two-tickets.md) is fixed. | +18 | +20 |
| [PH14](bugs/PH14-misread-file-of-an-earlier-plan.md) is fixed. | +28 | +22 |

**The split.** `cmd/tallyglass` had 10,800 lines. It now has 5,278, `internal/cli/draws` has 4,661, and `internal/cli` has the 992 that both use.
A program made the move from the type checker's list of uses, so no logic changed. It costs about 90 exported names, and the lines are nearly all imports.
We kept it because a reader of the servers' commands no longer meets lists, lottos and tickets, and the compiler keeps it so.

**A wrong guess.** We expected a few hundred lines from what the commands, the calls and the ledger each wrote for themselves. Their steps are alike, but those are already calls into `draw`.
What is left between the calls is their messages, which name a flag in one and a JSON field in the other. The ledger holds a receipt to a chain of hashes, and the calls hold it to stamps.

## What was weighed and left

None of these was built, so the savings are estimates.

| candidate | lines | what stands in the way |
| --- | --- | --- |
| The alias `node` | 1 | The glossary of `e9cccf82` names that command. It was removed once, and brought back. |
| `ticket batch` on `ticket.Office` | 425 in all, and under 100 to save | The released guide shows that folder's files. It registers a million plans with one claim, where an office cuts a batch for each block. Stored batches would still need their reader. |
| `ticket/shared.go` on `singleflight` | 101, and about 45 to save | It ends a fetch only when its last caller has left. With `singleflight` a fetch either outlives all callers, which is for ever for a ticket that is never registered, or ends with the first. Impatient callers could then keep a patient one from its answer. |
| The importer's two earlier manners of reading | 42 lines name them, in 12 files | Stored plans must keep their verdicts. |
| `Match`, `FindTicket`, `WinsOf`, `ClassOf`, `Shuffled` and `Deadline` | under 100 | The program does not call them, but they are public. |
| The devnet's `Dialer`, `DialerByName`, `Addresses` and `Spare` | about 40 | Only the laboratory calls them. The last two need the devnet's own fields. |
| Three loops that run jobs on every core | about 20 to save | Their limits differ, and one must return the earliest failure. |

## What remains

| part | lines | why it is so large |
| --- | --- | --- |
| The commands | 10,931 | There are 76. Their long help alone has 433 lines, and most errors say what to do. |
| `internal/ops` | 6,337 | Ten tools with little in common. The devnet has 1,272. |
| `draw` | 5,337 | Six methods, four kinds of proof, and every format that was released. |
| `draw/importer` | 4,941, and 3,243 in TypeScript | One importer as WebAssembly would save the TypeScript, and no Go. |
| `ticket` | 3,059 | Much of it lets a folder outlast backups, restores and copies, and each rule there has a bug behind it. |
| `internal/calls`, `game`, `lock` | 2,265 | |

The search for equal lines found only imports and declarations of commands. So this part's share of the aim, about 4,100 lines, would take a feature:
the workbook reader, registered batches beside postmarks, or the devnet with its rehearsals.

## A failure on the way

The tests of `cmd/tallyglass` ran once after the split, on two cores of a machine with a load near 40. One failed: `TestAnUpgradeToGuestsHaltsNothing/all_at_once`.
After the upgrade from `e9cccf82`, all four members waited at height 4 for the test's three minutes, and said that their mirror had a new store. It had kept its folder.
No change here touches a member or a mirror. The test was not run again.
By reading, the cause is in `Guests.isReplaced`: with no list of guests, a store counts as new unless its ID is older than the next block's start.
The upgraded mirror started about 5.5 s after that time, since agreement was behind its schedule. That guess was wrong in part: see [UG2](bugs/UG2-upgrade-with-a-mirror-that-saw-no-decision.md).
