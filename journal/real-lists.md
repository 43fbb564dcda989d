# Real lists, real games and private lists

**Problem.** A spreadsheet's export was refused unless it had commas, UTF-8 and a column called `name`. A plan held one
range of numbers, a sample had no weights, and the result of a private list could be checked only by an auditor.
[DRAWS.md](../docs/DRAWS.md) has the rules that came out of this.

**Who guesses how to read a file?** There were three ways. The tool could convert the file to a clean one, but then
the organiser has two files, and the one that people know is not the one that verifies. Every checker could guess, but
then the guess is a rule of the draw for ever, and nobody could choose columns. Or the organiser's tool guesses once,
and the plan records the outcome. We took the third. A wrong guess can be overridden, and the guess can be improved
without breaking a receipt. The new fields enter the plan's hash only when they are there, each after its own name, so
that a later field will not change the hash of a plan that lacks it.

The obvious guess at the encoding is "Windows-1252 unless the file is valid UTF-8". It turns a UTF-8 file with one
damaged byte into a list in which every accent is garbled, with no error. So one line of real UTF-8 settles the matter,
and the damaged line is then named. UTF-16 is refused with advice. A name can be joined from several columns, because
real lists keep first and last names apart, and neither is unique alone.

**Times.** Go and JavaScript both pick a moment in silence for a time that the clocks skip or show twice. We try the
offsets of a day before and a day after, and accept only if exactly one fits. `EST` is refused although the zone
database has it, since there it has no summer time, which is not what a New Yorker means in July.

**Weighted samples.** Without replacement they are drawn as winners are. Methods that make the chance of inclusion
proportional to the weight exist, but fail for an entrant who is heavier than the total divided by the sample's size,
and do not keep their start when they are extended. With replacement the proportion is exact, and that is the form that
auditors' formulas assume.

**One file for a private list.** Proofs for the winners alone need a tree of sums, and give the losers nothing. A file
with a line for every entrant does both jobs, at about 160 bytes each. We first meant to publish the old leaves, with the
weights beside them. That can be rigged: the old leaf hid the weight along with the name, so after the round an
organiser could move tickets between the losers until the winning ticket fell to a friend. So a leaf now hashes the name
first, and takes the weight in the open. That costs a fourth hash for each entrant, and changed every list's root. With the
pass that guesses the layout, a plan for a million entrants now takes 1.04 s of user time on one core, against 0.82 s
(measured, three runs each). Their hidden list is 161 MB, and checking a receipt against it took 4 s.

If an entrant can find their entry in a public file from their name alone, then so can anybody who guesses the name. No
format avoids that. The salts are therefore optional: with all of them the file is searchable, and with only the
winners' it is not, and each entrant needs a proof of their own. The default is searchable, and the command says so.

**A retired chain** is served by a flag, and not simply by a mirror without upstreams. Otherwise a forgotten line in the
settings would give a mirror that starts well and never moves.

**Dieharder.** [The first run](results/dieharder/README.md) had five weak lines where we expected one. We kept
it, and added more runs beside it, one of which has a failed line. The control on `/dev/urandom` told us most, and should
have been planned from the start.
