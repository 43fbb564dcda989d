# TM1: Paused members that took turns published rounds deep in a halt

**State:** fixed. **Found by:** a tester. **Test:** `TestPausedMembersThatTakeTurnsDoNotEndAHalt`, `TestAMemberWhoseSharesAddUpInAHaltAsksEverybodyForASignOfLife`

**How it showed.** Of four members, one was dead and two were paused in turn, with 3 s between one's pause and the other's return. So at most two ran together, and three are needed.
After each exchange the mirror served more rounds, 12 in a minute. That breaks P23. No value was wrong or early.

**Cause.** The fix for [K4](K4-members-take-turns.md) counted links, and a paused member's kernel keeps its links up for 45 s.

**Fix.** Once a round is overdue by a period and a second, a member opens rounds from shares only while it has heard, within 2 s, from linked peers that make a quorum with it.
That is not enough by itself, since a member that wakes finds old messages in its sockets. So one that has not run for over 3 s takes nothing that it reads in the next second as a sign of life. It still takes the shares and openings.
In a large committee, members that hold each other's shares seldom speak in a halt. So a member whose shares and links add up, and that lacks only those signs, asks all its peers together.

**What is left.** Members can still take turns within these times, which is K4. By reasoning that is up to 5 s, if a member is paused for just under 3 s and then counts an old message for 2 s.
A machine that is frozen together with its clock does not notice its pause, and a message that the network has held back counts from when it arrives. Only an answer to a numbered question could date those, and the protocol has none.

**Cost.** None for a round that is less than a period and a second late. A later one can wait about 1.4 s and a round trip for the question to all (calculated). That can happen more than once in a backlog,
if a member needs over 2 s to open the shares that it holds. A member that has been paused opens no overdue round from shares in its first second, though it takes the others' openings.

**What was run.** The first test fails if links are counted, and also if old messages count after a pause. The second fails without the question to all. The tester's script, which had broken twice, was sound once.
The package's 2,000 schedules passed, and in `lab/sim` so did 30 seeds of `TestSchedules`, 12 of `TestHandovers`, and 10 each of `TestOldDisks` and `TestIntents`.
The scenarios `halt`, `backlog`, `bare-quorum` and `pause` passed once each at 7 members. Nothing was run at 120.

A second tester had paused members take turns, which published nothing, and ended halts among three of four members over links of 0.3 s and of 1 s each way, where the first round came within 1.5 s.
