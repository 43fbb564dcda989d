# OP3: A resume replaced a handover that only readers held, and running clients got no further round

**State:** open. **Found by:** a tester. **Test:** `TestAClientGoesOnOrEndsIfAResumeReplacesItsHandover`, which is expected to fail

**How it showed.** A renewal was agreed, and a running `watch` read its handover. Within the lookahead, all members lost their disks, and so did the only mirror that had the handover.
The operators restored from another mirror, and resumed with the readers' true numbers. The beacon went on without the renewal. The `watch` stopped at the lost committee's first round,
and neither ended nor reported a conflict. A client that started anew worked. No round got two values.

**Cause.** `resume` looks for handovers at servers ([F4](F4-resume-ignores-the-lineage.md)), and asks the readers only for rounds, seals and stamps ([AX3](AX3-resume-trusts-a-cut-off-mirror.md)).
A reader gets a handover a lookahead before it needs any seal of that height.

**Why it is open.** Two fixes were considered, and neither was built.

- `resume` could also ask for the readers' newest committee, and refuse. The handover's block is lost, so the chain would then end for good, as in F4. That is worse than a restart of some clients.
- A client could go on, or end with a conflict, when the retired committee certifies a later block. But it sees just the same from a mirror with that committee's stolen keys.
  Going on would give forged rounds, and ending would let one such mirror stop a client during any halt.

[The runbook](../../docs/RUNBOOK.md) now has the operators ask about such a change, make it again, and tell the readers. That is advice, and not a fix.

**What was run.** The tester's script showed it in 3 runs of 3, and not without the renewal. The test shows it in the Go client. The TypeScript client and the page were not run.
