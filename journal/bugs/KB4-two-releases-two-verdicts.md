# KB4: The first release calls an undersold raffle void, and later ones draw it

**State:** open. **Found by:** a review. **Test:** `TestEveryReleaseJudgesAnAnnouncedRaffleAlike`, which is expected to fail; `TestAnUndersoldRaffleIsDrawn` and `draw_import.txt` for what is fixed

**How it shows.** A claim with more places than entrants is senseless to `a16f3d4`, and a draw to `bd7d54a`. An organiser who believed the older checker and drew again would have two results, under two IDs.

**Cause.** The rule changed, and nothing in the claim did.

**What holds.** Every plan keeps the verdict of the release that made it. No tool of `a16f3d4` makes such a claim, so all that exist by honest means are `bd7d54a`'s, and stay drawn.
`draw commit` no longer makes one unless the ID may have been announced, which takes `--closes` or `--draw`. It cuts the places down to the entrants, and every release draws that alike.

**Why the rest cannot be fixed.** Two programs in users' hands disagree on the same bytes, and no third can agree with both. For new raffles with an announced ID, which fixes the places before the list is known:

| option | why not |
| --- | --- |
| Mark new claims, so that old checkers refuse them | Both releases call an unknown claim void. They never refuse one. |
| Call them void again | It takes back results that `bd7d54a` gave. |
| Have mirrors keep such stamps from old checkers | Both releases ask by the same path, and any old mirror would give them. |
| Pad the list with blanks | Old checkers name a blank as the winner, and `bd7d54a` calls the organiser's own table invalid. |
| Refuse to register one | All releases then agree, but on *void*: entrants who paid get no draw, for the sake of a checker that the changelog says to replace. An organiser who wants two verdicts can still write the claim by hand. |

The first release also calls the ID of a series or a batch void. That ID has no result in any release, and no ticket prints it.
