# NR3: An address that answered 15 s late was not learned for five minutes

**State:** fixed. **Found by:** a tester. **Test:** `TestAnAddressThatAnswersLateIsSoonLearned`

**How it showed.** A real member moved, and its port was opened 15 s later. The others learned its address after 290 s (P96).

**Cause.** A key's first eight probes were spent in eight seconds, and the next comes after five minutes.

**Fix.** The pause between probes of one record doubles, so the same eight last for two minutes. The budget is unchanged.

**Cost.** A port that opens after 5 s is found after 8.
