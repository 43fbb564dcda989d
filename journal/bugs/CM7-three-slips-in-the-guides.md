# CM7: Three slips in the guides

**State:** fixed. **Found by:** a tester. **Test:** none, since only words changed

- The guide for other languages had round r due at the genesis plus r − 1 periods. It is r periods, so its script chose a round one later than it said, which was safe.
- The runbook did not say that `collect` needs `--lineage` if a signer's operator key is newer than the draft. `collect` is offline, so it refused a motion that `submit` took.
- The runbook read as if `doctor change` had `--force`. Only `submit` and `motion` have it.

**What was run.** Each was checked by reading the code. The guide's script still passes `cmd/tallyglass/testdata/guide_other_languages.txt`.
