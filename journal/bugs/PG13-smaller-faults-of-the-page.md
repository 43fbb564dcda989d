# PG13: Smaller faults of the page

**State:** partly fixed. **Found by:** a tester. **Tests:** `web/test/lists.test.js`, with one that is expected to fail, and `web/test/verdicts.test.js`

**Fixed.** A match's file or a saved round is no longer called a false list. Titles in other scripts name their files. The confirmation shows that there are more places than entrants,
or only one entrant for a line of names. A verdict is scrolled into view when a file is added.

**Open, and not tried.**

- For a time in the repeated autumn hour, the page asks for a spelling that its field cannot take.
- An organiser's own private draw asks for a file that the browser holds.
- A second draw of one title with a corrected list gets no warning.
- Long names of teams break the printed bracket.
- A clock that is five minutes fast has the mirror blamed, and a slow one hides a dead mirror.
