# DT2: An office sold tickets in a batch that could no longer be registered

**State:** fixed. **Found by:** two testers, one of whom called it RC1. **Test:** "half of the mirrors dead", "all mirrors dead" and "claims lost" in `lab/offices`

**How it showed.** With half of its mirrors down for 256 blocks, a relay lost 300 of 370 tickets. With none up it went on selling, and a ticket that was sold a second before they returned was withheld for good.

**Cause.** No batch was cut while two claims awaited their stamps, and a stamp awaits a majority of the mirrors. So the open batch was never sent, and nothing looked at its age.

**Fix.** A batch is cut after 16 blocks whatever is awaited. Sales stop if the mirrors give no current round, or if a claim does not show in a block. For that, one mirror's verified stamp is enough, so
an office with half of its mirrors goes on selling. Results still wait for the majority. A ticket also stays in if its save took so long that it has closed, or its batch is over 64 blocks old.

**Run.** With half of the mirrors down, all 353 tickets had their results.

**Cost.** An office sells nothing in a halt, with no mirror, or with a clock that is over 15 s and two periods out. While it sells, it reads the latest round every few seconds. [Keeping every ticket](../keeping-every-ticket.md) has the bounds.
