# Postmarks on real machines

**The question for many machines.** 120 uneven organisers sell 1,000 tickets a second, at 120 members in five regions, over several blocks. Is the p99 from submission to a verified result within 10 s
in health, with 39 dead and with 39 colluding, and within 12 s for listed organisers in a flood? Does the rounds' lag p99 rise by more than 10%? Does the spike's unexplained 19.5 s come back?
[One machine](postmarks.md#results) cannot say: its members queue for the same cores, and its imitated distance leaves them quiet where real distance keeps them active.
