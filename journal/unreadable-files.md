# A file that cannot be read is unknown

Read errors that lasted 3 s could end the chain. The cause was a rule, [that an I/O error is damage](damage-in-small-files.md), and two earlier mends had each
exempted one file from it. Now the rule is the opposite, and lives in `internal/sys/durable`. It costs a server its service for as long as the error lasts.

## How we knew

Four members restarted, and `strace` failed the reads of one kind of file for 3 s.

| unreadable | beside | what happened |
| --- | --- | --- |
| both tips beside the keys | old data folders | The old tip was written over the new one, and the beacon halted. |
| both lineages beside the keys | old data folders | Two handovers became one. |
| `signing.record` | nothing | Every member discarded a sound record. Only resumes could go on. |

The first two passed the check of [UA2](bugs/UA2-read-errors-at-a-start.md), which was content with any readable copy. The third was by design: we had guessed that
a passing error would be over before the member noted a height. It notes one as soon as it starts.
Reading the code showed more of the kind. An unreadable `contradicted` mark counted as absent, a folder of heights was set aside with the only copies of a decided block,
a `FORMAT` of a newer release was replaced, and so were a mirror's `unheard.json` and a proof of misbehaviour.

## Options

| | cost |
| --- | --- |
| Exempt the three files. | The fourth mend of its kind, and the list above stays open. |
| Retry for some seconds, and then take the file for lost. | Moves the bug to a longer outage. |
| Exit, and let the supervisor retry. | The same safety, but it needs a supervisor that never gives up. |
| Wait for every file, history and single copies too. | A power cut can leave the sector that it interrupts unreadable, on every member at once. The store's tests of power cuts do that, and must need no operator. |
| Let only agreement wait, and go on revealing. | Better service, but the status would show a member without a record, and advise a resume. |
| **The whole server waits, unless it can do without the file.** | A member with one bad sector in a small file is down until its operator acts. |

Waiting is a restart inside the process, so an error in mid-run, as at a handover, takes the path that crashes have tested. The operator's word is to move the file away.
That needs no command, and an absent file is a state that every part already bears. For a signing record it is the safe one: the member polls before it votes.

## Twins

A write of the tip counts only once both copies in a folder have it. So one sound copy says what was confirmed, and an absent one says that nothing was.
The other folder says nothing, since it can be rolled back alone. The unreadable twin is still not written over: its copy moves to the `.spare` that the store
already had for files that would not open. Our first plan let a copy speak only if all its places were read. Two power cuts, years apart, would then
have added up to a wait. So the spare, once it exists, is the copy. One exception is left: if a copy and its spare are both unreadable, the spare is written over.

A disk that silently drops a write of one twin, and fails reads of the other, is believed.

## Tests

- `TestNoFileThatCannotBeReadIsReplacedOrTakenForAbsent` walks a real member's folders, and fails each file, folder and set of copies, beside its own data and beside an old folder.
- `TestNoReadErrorCostsTheTipOrTheLineageEvenBesideAnOldFolder` does so on the store's simulated disk, with either folder old, and compares the bytes.
- The mirror has the same walk, with no upstream to help it.
- `TestReadErrors` in `lab/sim` fails the same files on many members as they start. Two planted flaws show that it can fail. At first it only looked for a halt, and
  missed the flaw in the tip in 40 schedules, since a later restart cured it. It now compares what a member holds before and after each start.
  Its errors pass as soon as the start has ended, so errors in mid-run are left to the unit tests and to `tallylab chaos`.
- The three runs of the table now go on by themselves, as do their controls.
- Tests that expected a member to start without an unreadable record, tip or `FORMAT` held the old rule in place, and were replaced.

## A race in the rule itself

To tell an absent file from a link to a disk that is not mounted, `durable.Judge` looks at the path again. It first took anything that it found there for unreadable.
But a height's folder can be made between the two looks. In 9 or more of 3,700 simulated schedules a member then stopped to wait for a sound folder. That showed only with all cores busy,
and 940 schedules on seven cores had passed. Only a link counts now.

## Why one of two copies is enough

A write counts once both copies in a folder have it, so either tells what was confirmed. A copy in another folder does not, since that
may be on an old disk. Only a spare whose original is unreadable too is ever written over. A record that stays unreadable is fetched
again after ten times as long each time, which makes nine times in five years.
