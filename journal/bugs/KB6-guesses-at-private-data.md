# KB6: Hashes confirm guesses at private data

**State:** open. **Found by:** a review. **Test:** `TestAPlanDoesNotConfirmAGuessAtAPrivateColumn`, which is expected to fail.

**How it shows.** A list's hash confirms a guess at the whole list, a plan's `source` one at all other cells, and a full file of proofs one at a name.
A table that is a plain list already is bound with all its columns, so its checkers need those too.

**The cause.** No hash has a secret in it, so that the file alone is enough to check a draw.

**Why today's plans have no fix.** A checker tells the true file from any other, with nothing but that file and public data. So whoever has a guess can run the checker on it. The same holds for a name, which an entrant must find with nothing else.
Only a secret that each checker is given can part the two. A proof of entry has one, and a file of proofs with only the salts of those drawn confirms no other name.

**What was tried.** Nothing was built. A salt needs a new form of plan, which released checkers would refuse, and a file that must never be lost. [It was weighed before](../importing-lists.md#binding-what-is-left-out).
