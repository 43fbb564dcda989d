# TC3: A retired mirror denied published rounds, and called a drawn draw pending

**State:** fixed. **Found by:** a tester. **Test:** `TestARetiredMirrorRefusesAFolderThatStopsShortOfTheEnd`, `TestScripts`

**How it showed.** A mirror that was down when the chain ended, or was put back on an old folder, was started with `--retired`. It gave 404 for a published round, and `pending` for a drawn draw (P13, P14, P54).

**Cause.** It took the end of its folder for the end of the chain. The guide's check, a metric of missing records, counts only holes below the folder's own head.

**Fix.** `--retired` needs `--last-round` and `--last-sealed`, as `resume` does when no server can vouch for the past, and the mirror refuses a folder that stops short of either.
The guide says how to collect them. The other way was to answer 503 beyond the folder for ever, but then nobody could learn that a draw's round never came.

**Cost.** Every command line with `--retired` needs two more flags. Nothing can prove that a later round was never made, so numbers that are too low still let an old folder pass.

**What was run.** The first test was seen to fail with the check switched off. In the tester's script, with the two flags added, both short mirrors refused to start, and the control served the round and the winner.

A second tester read it for another denial of what exists, given true numbers, and found none.
