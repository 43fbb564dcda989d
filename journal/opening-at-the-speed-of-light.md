# The head start on real machines

**The question for many machines.** In five regions, under load, does the head start bring lag to what was required, also with 39 dead, with lost packets, and in the round in which
every chosen upstream freezes? What does keeping far members active gain by itself? One machine cannot say: its kernel has no delay to offer, and 120 active members would queue for its cores.
