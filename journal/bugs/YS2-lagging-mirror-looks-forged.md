# YS2: Behind a balancer, a mirror that was behind made a sound chain look forged

**State:** fixed in part. **Found by:** a tester. **Test:** `TestAMirrorThatIsBehindMakesNoSoundHistoryInvalid`; `TestGetCallsNoMirrorThatIsBehindAForger`, expected to fail

**How it showed.** One of two mirrors behind nginx was cut off while a member renewed its keys. In three tries of five, `audit` ended with status 1, which means invalid. Now and then `get` does too.

**Cause.** The round came from the good mirror, and the lineage from the other, which named no total since it might be behind. Readers took one URL for one machine, and the missing handover for a lie.

**Fix.** For servers, `audit`, `export` and `restore`, only a lineage with a total proves that lie. One without is asked for up to three times, since a balancer takes its mirrors in turn, and then counts as no answer.
With the tester's script, five audits of five then passed.

**What is left.** The Go client's `unproven` needs the same rule. The TypeScript client was not checked.

**Cost.** A liar that names no total is no longer called one, and can have its lineage read twice more.
