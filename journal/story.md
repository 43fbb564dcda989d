# The story in seventeen decisions

Tallyglass had to give 120 operators who distrust each other one random value every 2 seconds, though 39 of them might cheat. Each operator runs a *member*, and
servers called *mirrors* pass the values on to readers. The first version passed all its tests, and then forked, halted and lost rounds when it was attacked.
Most of the present design comes from asking why.

Each decision below links to its entry, which has the options that lost. The figures are those of the time. [The results](../docs/RESULTS.md) have the current ones, and [the index](README.md) has every entry.

## Version 1: make it fit

### 1. Judge it by one number
We chose the *lag* from a round's due time until a client holds the verified value. A review showed that one server with a signing key would have met our first draft of that target,
and that the draft rewarded opening a round early. So [the lag counts only while every promise holds](job-and-target.md), and an early round is a failure.

### 2. Share the secrets once for thirty rounds
In the textbook scheme every member shares a secret in every round, and checks 14,400 proofs. We timed that first, and it took over 2.3 s of CPU for a round of 2 s.
But a set of 81 secrets holds at least 42 honest ones, and adding them into one value wastes 41. So [one set is mixed into 30 rounds](sharing-scheme.md), which took 14 ms a round in a prototype.

The members agree on each set minutes ahead, in a *block*. At the due time they only exchange shares, so colluders who slow the agreement down do not make a round late.
The price is that a value is fixed, though secret, long before it is due.

## Version 2: survive the attacks

### 3. Take the block out of consensus
Version 1 carried and checked a whole block within each turn of its consensus. A slow link then failed honest turns, and each faulty turn wasted 10 s.
So members now check a block first and *vouch* for it, and [consensus orders only a vouched header](vouched-headers.md).
Blocks later came to [travel in pieces](blocks-in-pieces.md), which cuts the most that one member of 1,000 sends from 11 GB to 68 MB (calculated).

### 4. Let no member trust its own disk
A member that has lost its disk may vote twice without knowing it. Version 1's rule for that passed three reviews and 47 fault scenarios, yet it could both fork the chain and halt it for good.
Now such a member [asks the others where it may have voted](lost-records.md), by a rule that needs no clock.

That was not the end. A tester later [forked the chain with one old disk](bugs/M1-old-disk-fork.md), so every member must now prove its record at every start.
Beside 39 colluders, two old disks are harmless, and no design can allow for more.

### 5. Keep history in flat files
One flipped bit on each member made 104 published rounds vanish, because our store dropped everything after the damage.
In [flat files](storage-layout.md) a record's place follows from arithmetic, so no damage can hide a sound one. A bit that flips halfway through five years of history
then costs one round to fetch again, where it had cost 39 million. The files took more code than the database, though we had expected less.

### 6. Search for failures, and prove that the search can find them
Each of version 1's scenarios was a story that somebody had thought of. So we [ran whole members on a fake clock](simulation.md), with faults drawn from a seed.
With the old rule put back, random faults found its halt in 304 runs of 1,000, but never its fork. For that, the faults had to take the general shape of an attack.

A check that passes thus shows little until it has caught a planted flaw. In the same way, the attacker of the bias experiment must first [beat three weakened beacons](bias-controls.md).

## Version 3 and after: protect the reader

### 7. Register draws in blocks
A fair value does not make a fair draw, if the organiser can choose among plans afterwards. In version 2 the members signed each plan within half a second. But that was a second agreement protocol,
with a memory of its own: a rigged lotto verified, and a power cut lost 434 of 753 confirmed plans.

Now [plans go into blocks](registering-in-blocks.md), and the chain is the only memory. Eleven kinds of message became one, but registering takes two minutes.
Those who cannot wait can use [a quicker chain for draws](chain-for-draws.md).

### 8. Listen to every mirror
A client once followed two mirrors. But two that hold rounds back look just like a late beacon, and [clients waited 9.8 s](bugs/G8-two-streams.md). No timer could tell the two cases apart.
So a client now [takes a feed from every mirror in its list](feeds.md), and 40,000 clients need 24 mirrors where they had needed ten (simulated).

A round proves itself, so its feed need not be a connection. Sent [as datagrams](leases.md), each round reached [a million simulated clients](a-million-clients.md) from one machine, though not within the 250 ms that we wanted.

### 9. Wait rather than believe one source
Members and their keys change, but retired keys still make valid signatures. Each time that a tester fooled a server with them we added a rule, and three bugs stayed open, each with an argument that no fix was possible.

All three arguments assumed that a server must take what one source shows. But a server that is starting has no deadline, so it can wait until enough others confirm the history.
[That one rule](one-hearing.md), called a *hearing*, replaced the many. [Clients hold hearings too](clients-hearing.md).

### 10. Upgrade without a halt
Every change to the members' messages used to need all 120 operators to stop at an agreed minute. Now a release speaks both the old protocol and the new, and
[the members switch by themselves](upgrades.md) at a block. They wait for everybody, and not just for the 81 that suffice to agree, since 39 of those could then fall silent.
The price is that operators must name any member that they mean to leave behind.

## After the release: the bad days

### 11. Ask those who remember
The release outlasted 39 colluders, but a reboot could stop it. Its guard against old disks trusted mirrors, and a mirror knows only what members have told it. Seven bugs let such an echo pass for memory, and their fixes caused halts.
Now [peers that stayed up](leave-to-vote.md) give a restarted member leave to vote, and after a restart of all [it asks the mirrors that had followed it](guests.md).
A first trial of 12 lines looked sound, until a model with two heights found three forks in it. The tempting rule, to go by the clock, forks too.

### 12. Keep the disk out of the timeouts
Syncs of 0.5 s stopped agreement, while `status` called every member well. We expected to need fewer syncs, or longer waits. But waits that grow let silent proposers stretch a height to 891 s, and the count fell only from 37 to 30.
[What mattered](slow-disks.md) was that no sync is left inside a timeout. Colluders beside a slow disk can still make rounds late.

### 13. Send the shares before they are due
Across five regions, four fifths of the lag was the wait for the 81st nearest share. Datagrams gained little, since the lag is distance and not loss.
So members now send [masked shares 200 ms early](head-start.md), and the nearest 42 lift the mask. That took [the median from 118 ms to 72](opening-at-the-speed-of-light.md).
It costs secrecy: three fast clocks now leak a value by up to 200 ms, where it took 22. The median missed its target by 2 ms, and the p99 by far more, mostly where a mirror's machine had no core to give.

### 14. Give up handshakes that nobody needs
After a crash of all mirrors, 40,000 clients each dialled eight of them, and the handshakes starved each other. A client now [takes its other hellos back](back-after-a-crash.md) once it has one round, which did most to halve the return.
On full cores, a mirror sends [first copies first](first-copies-first.md). Making a read cheaper failed, and the targets for reads and for the return are still missed.

### 15. Park a million streams, and keep the leases
A browser cannot take datagrams, and a million sockets are too dear for one kernel. So a stream became [endless](endless-streams.md), and a small [keeper](keeper.md) writes its TLS records straight to the network device, so far only a virtual one.
[One machine held a million](a-million-streams.md) with every byte right, but missed its lag. We had guessed that a return after a host's death costs what an arrival does, and it costs far more.
We had also hoped to delete the leases, and [the figures said no](leases-or-streams.md).

### 16. Let fast arithmetic guess, and a second library confirm
An audit of five years would have taken 11 days on one core (calculated). A first attempt made it three times as fast by sharing the members' arithmetic, which is just what an audit must not trust, and was thrown away.
Now [our code only guesses, and another library confirms each batch](checking-history.md). Weights of 80 bits would have met one more target, but checked less than the release did, so we went back to 128 and missed it.

### 17. Postmark a ticket, and agree on nothing
A registered draw takes seven minutes. Shorter blocks fell behind under attack, and a threshold function could give one ID two results.
A ticket already names its plan and its round, so nothing is left to decide: a quorum need only [sign that it saw the batch in time](postmarks.md). That takes [nine seconds](postmarks-in-five-regions.md), also against 39 colluders, and no server stores anything.

## What is still open
When [the whole target at last ran at once](the-whole-target.md), no answer was wrong, but lag missed its target, and buyers refused tickets while mirrors restarted. No smaller run had shown that.
Nobody outside the project has audited it. Several targets for speed [are missed](../docs/RESULTS.md), [a few bugs](../README.md#known-issues) are open, and
[the fixes of the others](what-the-fixes-cost.md) often cost time. The product also [grew past the size that we set](less-to-read.md). Wherever we had to choose between a late answer and a wrong one, we chose the late one.
