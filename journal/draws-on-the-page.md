# A whole draw on the page

Its stamps, its links and its rule for green have been replaced: see [draw IDs on the page](ids-on-the-page.md).

**Problem.** An organiser needed Go and a terminal, and an entrant needed three things from them: a receipt, a list and a hash.
The aim was one link, with no server that stores anything but stamps.

**What the link holds.** Members keep only a plan's hash, so the link must carry the plan. It could leave the stamp to a look-up. We put that in too,
since a mirror can hide a stamp, and every visitor would otherwise cost it a request. A public list goes in as well while the link stays within 4,000 characters:
with 40 names it has about 1,370. That limit is our guess at what mail and chat programs pass on, and was not measured. Storing lists on mirrors would give
short links at any size, but would make mirrors hold personal data, and need a quota of its own. So a long list is a file, and the page says so.

**The link is not the announcement.** The easy design turns any validly stamped link green. But names cost nothing, so an organiser can stamp
a thousand draws, and send the best link afterwards. A button that says "I had this before" would be pressed without thought. So green needs the ID or link from
somewhere earlier, or a browser that had the link before the round, by its own clock and by the newest round. It remembers one link only: the organiser's site
can steer a window through many links, and each one remembered would be a free choice. The price is that somebody who waits for two draws must paste one.

**Other columns.** A plan binds every column of its file, so a checker needs the whole file, e-mail addresses and all. For a public
draw the page therefore makes a new list of just the names and tickets. A private list stays as it is, since it is never published.

**Private winners without the organiser.** The file of proofs was designed to check names in a receipt, which leaves the organiser free to stay silent about a result that they dislike.
But the weights alone give the positions drawn. So the link shows entry numbers at the due time, entrants look up their own, and names can follow in a second link.

**Trying again.** "In ten minutes" gives another round, and so another plan, at each press of the button. If the first answer was lost, the members would refuse the second plan, and the
name would be spent on a plan that nobody has. So the same choices reuse their round. The test has a mirror spoil three answers before it passes on the fourth.

**One page of paper.** Printing the screen's layout cannot bound its length. The record is a separate element, with copies of the verdict and the steps, and as
much of the result as a fixed number of lines holds. It says how many names were left off.

**Two browsers.** Playwright drives Debian's own Firefox over WebDriver BiDi. Version 1.66 sends a command that this Firefox lacks, so 1.64 is pinned. It reports neither
downloads nor file choosers there, so the tests catch a saved file inside the page, and set a file on the input that the keyboard has reached. Safari, real phones and real newcomers were not tried.

**A wrong guess.** We took it that the chain would be verified long before anybody had filled in the form, and at first answered "try again". A test on a busy machine
was quicker than that. The button now waits.
