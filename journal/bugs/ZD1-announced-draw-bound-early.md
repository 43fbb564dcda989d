# ZD1: An announced draw was bound while its sales were open

**State:** fixed. **Found by:** a review. **Test:** `cmd/tallyglass/testdata/draw_register.txt`

**How it showed.** Before the closing time, `draw commit --draw` took a raffle's entrants so far, or a lotto with no bets. It then waited, and registered that plan for good, so later buyers had no chance.

**Cause.** [UD2b](UD2b-announced-lotto-takes-early-bets.md) looked at the closing time only with `--bets`.

**Fix.** With `--draw`, every new plan is refused until the closing time. The page announces only lottos, and had this rule.

**Cost.** Whoever has the final list early, as for a bracket on stage, must leave out `--draw`. With `--dry-run` it still checks the ID.
