# Files, lists and the time on the page

A trial of the page as an organiser and as an entrant found eleven wrong answers and leaks. Most had one of three roots.

## 1. A verdict and its files

**Problem.** The page had two boxes with one file each. At a draw's address only one was shown, so a list took a forged receipt's place, and the page turned green.
Three earlier mends ([UB2](bugs/UB2-second-box-ignored.md), [RD2](bugs/RD2-green-beside-an-unchecked-file.md), [AW2](bugs/AW2-leftover-list-makes-red.md)) had each added a case to the boxes.

| option | why not |
| --- | --- |
| One box for each kind, chosen by content | A second receipt still replaces the first. |
| Refuse a second file of a kind | A receipt with the list and its file of proofs is a fair thing to check. |
| A verdict for each draw among the files | A forged plan is "another draw", and would stand beside a green one. |
| **One set of files, all held to one plan** | Chosen. |

Every file is listed with its kind, its state and a Remove button. The worker treats a link's parts as files too, so both ways of checking share one reader (`worker/given.ts`).
Green needs every file to have passed, which is tested where the colour is chosen, and so holds for cases that nobody has thought of.
Files leave by themselves in one case: a document of another plan comes after a verdict in which nothing was false. The page then names what it put away.
The cost is that a wrong file must be removed by hand, where choosing another used to replace it.

## 2. The closing time

**Problem.** The page accepted a closing time up to four hours old, since the chain does. With a slow clock and a mirror that hid the latest round, it also chose one by itself ([UF3](bugs/UF3-page-forgets-a-shown-round.md)).
All earlier mends took the latest of several times. But a round proves only that it is *at least* so late, and a closing time needs the opposite bound.

Only something new can give that bound. A block that holds a new claim was made after the claim, and is begun one lookahead before its rounds.

| option | cost | what it leaves |
| --- | --- | --- |
| Search the mirror for its newest round | a few requests | any mirror that hides rounds, beside any slow clock |
| Refuse if the clock and the beacon disagree | no draw on a computer with a wrong clock | a mirror that matches the clock's error |
| Always register a throw-away claim first | two blocks (2 minutes, calculated) before every ID, and half of the registry's room | a halt |
| **Do so only if the two disagree by over 30 s** | the same, for wrong clocks and in halts alone | a mirror that matches the clock's error |

**What cannot be known at once.** If the clock is slow, and the mirror replays the chain with that same delay, every byte that the page gets is one that it would have got at the earlier time.
We do not make every organiser wait for that case, since a mirror that serves the page could as well change its code. It is caught afterwards:

- The plan's own stamp proves when it was registered, and even a slow clock measures the time since it was made. The organiser's card then turns red.
- Every look-up sees in the stamp that the plan's block was begun after the draw had closed. It is then amber until its reader says that they had the ID in time.

We first kept the second rule to links that carried a mark, since a lotto's stamp looks just the same, and we wanted lottos green. So the bare ID of a draw that had closed in the past was green too.
That was the wrong way round. For neither draw can the chain show that the ID is older than its closing time, and only the reader knows. A lotto's player now presses one button, and the mark and its minute of grace are gone.
Putting the mark in the claim would have spared that, but a claim has no free bit, and released checkers call an unknown one void. In a halt a block is begun later than its schedule says, so green stays conditional in words.

The command asks every mirror that it is given, and fails by the same test of its stamp if all were as far behind as the clock. It and the libraries take a past closing time on purpose, for an ID that was announced earlier.

**Wrong guess.** We took a block's scheduled time for an upper bound. On crowded cores the members were some seconds behind, and one draw closed in the second of the click. The bound now has 30 s of slack.
After a halt, members make blocks later than that, and the bound is too early by their backlog.

## 3. Lists

The page had its own copy of the command's guesses, and one tick box answered them all. It now shows what the shared importer asks, with a button for each answer, and plans only with the plain list.
So no title or other cell can reach a private draw's link. An answer for many rows names those rows, and so cannot settle one that was never shown.
The importer's libraries made the page 120 kB larger (measured). On 200 variants of 24 awkward files, the page in Chromium and `draw import` asked as many questions at every step, and gave the same list. So did Firefox on 68.
A list of 100,000 rows takes 1.9 to 3.4 s in either browser, as CSV or as a workbook, with up to 50,000 rows left out or in doubt (one run each, on 3 cores).
We first let a spreadsheet stand for any list with the same root. That also loosened plans which were never imported, so only a plan with the plain list's layout takes one.
A checker who adds the organiser's spreadsheet gets green only if importing it gives the plan's list, and sees each row that this left out.

## Smaller decisions

- **Only a well-formed answer can be a lie.** Any proxy can put a maintenance page in an answer's place, so that counts as no answer.
- **The record takes as many pages as it needs.** One page cut 63 of 100 winners. The verdict and the facts come first, so they are still on one.
- **The tests take turns.** A draw can no longer close in the past, so a test waits for a whole minute to begin. Tests give up the browser meanwhile, and so wait together.
  That alone made the file slower, 302 s against 228, since every open page painted its moving bar in software. With reduced motion it took 244 s. With two files at a time, 91 tests take 410 s, where 72 took 515 (one run each, on 3 cores; other work shared them in the slower runs).

## What the page shows, case by case

The page explains these cases itself as they arise, so [the guide](../docs/guides/browser.md) leaves them out.

**Registering**

- A closing time that has passed is refused. The link and the ID come at once, but if the browser's clock and the beacon disagree, the page first has the operators confirm the time, which takes about two minutes.
- The page gives the exact times between which a plan can be registered. One that is registered late is drawn about seven minutes afterwards. A mirror could accept a plan and then drop it, which is why the guide says to try another.
- A new draw's link is saved as `NAME-link.txt`, or `NAME-link-without-names.txt` if the list is private. What is inside a link comes after its `#`, which browsers do not send to servers.
- The organiser can choose the columns of the name and of the tickets, or give everybody one ticket. The printed record has no other row of the organiser's file than those of the result.
- The page announces a lotto's ID by itself. Each draw of a series has a code in place of an ID, and the series' link leads to them all.

**Looking up**

A typing error is refused, and never taken for another draw. The page always shows the closing time.

| answer | meaning |
| --- | --- |
| not registered yet | The mirror shows no plan for this ID so far. If the mirror's answer is old, the page says so, and you should ask another. |
| void | No usable plan was registered in time, so this ID will never have a result. |
| registered | Nothing can be changed any more, and the page counts down to the draw. |
| drawn | A lotto shows its numbers, and a raffle shows which places on its list won. |

A raffle shows the winners' names once it has the list. If entrants hold different numbers of tickets, even the places need the list. With your proof of entry, it says whether your place won.

A ticket of a series, or of a studio's *batch* of draws, has a code, which goes into the same box. For a batch, add the ticket's receipt too. Without that it is *withheld*, and the page shows in amber the only result that its file allows.
A code of another chain is never called void: look it up at that chain's mirror.

With a private list, everybody sees which entries won, such as *Entry 118*. A lotto's player who adds their proof is told how many numbers they have right. A red verdict shows no result.

The verdict covers every file that you add, in whatever order. The page lists them, and names one that it refuses, which you can then remove. If you add another draw's receipt after a
sound one, it puts the earlier files away with their ID, and says so. The organiser's own spreadsheet serves as the list if it gives the same names and tickets, and the page then shows which of its rows were left out, or count though they are hidden.
If any other cell has changed since the plan was made, or a workbook has been saved again, the verdict is amber, and you need the plain list.

If a plan reached the chain only after its closing time, and its ID was not announced there before, the page is amber until the visitor presses **I had this ID before its closing time**.
