# What each version changed

This is the full account of versions 1 to 3, and of the work that followed them, with the newest first. It is kept as it was written.
[The changelog](../CHANGELOG.md) has the newest release, and [the page on upgrading](../docs/UPGRADING.md) has what a user must do.

## The changelog of `e9cccf82`

These are the changes since `a16f3d4`, as that release listed them.

### For its operators

- Later upgrades [need no stop](../docs/OPERATING.md#switching-protocol), and members [learn each other's addresses](../docs/OPERATING.md#moving-a-member).
- `setup` prepares a machine, `keys` handles [backups](../docs/OPERATING.md#backups), and `health` checks a server. All commands but the servers read `/etc/tallyglass/tallyglass.toml` by default.
- There are [relays](../docs/OPERATING.md#relays), [datagrams for large crowds](../docs/OPERATING.md#a-million-viewers), and [a quick chain for draws](../docs/OPERATING.md#a-chain-for-draws).
- A missing or damaged tile of an `--archive` no longer keeps its neighbours from being fetched, and `nginx.conf` sends most reads past a mirror that hangs.
- Links of 100 Mbit/s serve [300 members](../docs/OPERATING.md#more-members), and `genesis` warns of more. A member needs less CPU, and a few dozen MiB more memory.
- A new chain has a lookahead of about 6 minutes, and not 10, so you have only 5 minutes to prevent a halt. Existing chains keep their timing.
- A change takes one block longer, and no safe resume can undo it. `resume --give-up` abandons a lost block.
- A server waits for a file that it cannot read. If that lasts, [move the file away](../docs/RUNBOOK.md#a-file-cannot-be-read).
- Caches keep a seal or shares for ever only once no resume can change them, and a round once the next block is sealed.

### Readers and organisers

- You can read from [any language](../docs/guides/other-languages.md), verify in [Solidity](../evm/README.md), and [export history](../docs/guides/history.md).
- There are [dice, hidden cards and sealed bids](../docs/guides/games.md), [series and batches of draws](../docs/guides/tickets.md), and [samples of ballots](../docs/guides/audit.md#sampling-ballots).
- Draws take `.xlsx` workbooks, and save the imported list as `plan.list.csv`.
- Every command with a result takes `--json`, but for `lock`, `unlock` and `draw stream`, which write raw bytes. Those that verify also print who founded the chain, and who signed.
- Clients read the past faster. A read takes 2.5 s if half of the mirrors hang or are dead, and none is pinned, so drop dead ones.

### Fixed for readers

[The journal](README.md#bugs) lists these and all other fixes.

- Both clients ask a silent mirror again before a later read, which then takes up to 0.75 s. A Go client's burst of reads no longer fails after 30 s in its own queue.
- Beside a hung mirror, a read that begins just before its round is due no longer takes 5 s and ends in "not yet", in either client.
- The Go client keeps reading behind an HTTP/2 proxy such as nginx, and obeys a port in `NO_PROXY`.
- On leases, it no longer hangs with a single mirror, and mends a gap at once where long datagrams are dropped.
- Only a draw's own round waits for a majority of mirrors, and not the rest of its block.
- `ticket batch`, `ticket run` and `draw commit` save and register even if the reader of their output leaves, as `head` does. `ticket batch` also registers while a slow reader holds its output up.
- `audit`, `get` and the Go client no longer call a chain invalid because one mirror behind a balancer has missed a handover, and both clients ask that address again. `watch` no longer warns of a 404 at a sound export.
- Both clients read and watch an export however its web server refuses a missing file, and the Go client is no longer slow if that closes each connection. `verify` no longer calls an export invalid for being stored in gzip.

### Its page

- The page runs [lottos and series](../docs/guides/browser.md#a-lotto), and any site can [embed its live view](../web/README.md#embedding-the-live-view).
- A verdict covers every file that the page was given. Use **Remove** to take one out.
- A closing time that has passed is refused. A draw registered after its closing time is amber until you confirm that you had its ID in time.

## From `023d439` to `a16f3d4`

If you run `023d439`, take these steps before those of [the page on upgrading](../docs/UPGRADING.md). Stop all members at an agreed minute, and upgrade them. Then upgrade each mirror after its upstreams, and the clients last. The data is kept.
To go back, a member must delete its signing record. After `keygen` or `renew`, it cannot go back.

### Servers

- Before upgrading, give retired mirrors `--last-round` and `--last-sealed`. `resume` needs both too.
- Write `keep-shares` in days, hours or seconds, and set each member's `restore-from`.
- Mend or remove broken links in the keys folder. Never delete a store's `.spare` files.
- **Check that your backup holds a `secret.key`.** Copy the guide's new lines for backups, renewals and leaving.
- Add `--ignore-past` to `status --min-margin` in your scripts for upgrades.
- Audit again any folder that somebody gave you. Refill one whose sources you distrust.
- Install `deploy/nginx.conf` as nginx's main file, with `libnginx-mod-stream`, and delete the old cache. `deploy/nftables.conf` is gone.
- Name a mirror's proxy in `proxy`. It must put the reader's address last in `X-Forwarded-For`, and pass on `Tallyglass-News-Age`.
- Shorten any chain of certificates that needs over four issuers.
- Add mirrors if over 13,300 clients list one.

### Programs and scripts

- An overdue round gets status 503, which is `ErrOverdue` in Go and `overdue` in TypeScript.
- Commands refuse a flag with an empty value. On a terminal, `draw commit` waits for `yes`.
- A hidden list never calls a name absent. Go gives `draw.ErrNotFound`, and `draw check --name` exits with 2.
- `get` exits with 2 if one mirror forges while another says "not yet". `status` exits with 1 at a mirror that reaches no member, as does `draw verify` with an unbound list.
- In Go, call `Committees` before `draw.Soonest`. With no list, return nil from `draw.Verify`'s `entrants`.
- In Node, the client uses `undici` unless you pass `fetch`.
- Your own verifier must [check](../docs/SPEC.md) that a seal's headers are of consecutive epochs, and accept a lineage without `total`.

## After commit `a16f3d4`

### To upgrade

- **The wire version is 14.** Upgrade the mirrors first, since an old one cannot copy a block that announces a change. Then all members upgrade in
  one last agreed stop, which may fall at any moment of a vote or a change. Old clients go on working, but new ones can wait for rounds only at upgraded mirrors. Do not go back once a change has been announced.
  The stop ends within 4 s of the members' start, as measured with 120 that started together on one machine. The rounds that fell due meanwhile then follow, so none is lost.
  Choose a time when no change is under way, since a resume can still undo a change that the old release has begun.
- **Make your own member the first `upstream` of each mirror.** That one is now trusted against retired keys. At a start, and after a long halt,
  a mirror takes new blocks only once that one, or over half of its upstreams, hold them.
- **See that `peers.json` names the present members.** A member takes a block after a start, and erases old keys, only once f + 1 of them confirm it, which is 40 of 120.

### Operators

- **Hundreds of members can start together** without swamping each other with handshakes. A member uses about 24 MiB more memory. A new chain with a short period gets more rounds in an epoch, so that it keeps its schedule.
- **Later upgrades need no stop.** Members upgrade one by one, and [switch to a new protocol](../docs/OPERATING.md#switching-protocol) once all are ready. `status` and two new alerts show who is behind.
- **Members learn each other's addresses,** so nobody edits `peers.json` when one joins or [moves](../docs/OPERATING.md#moving-a-member). One that moves sets `address`, and so should any that has moved before.
- `tallyglass setup` prepares a machine, or changes its settings, and `tallyglass keys` makes, checks, restores and destroys [backups](../docs/OPERATING.md#backups). It reads those that the earlier guide made.
- Every command takes `--config` and `--tls-ca`. All but the servers read `/etc/tallyglass/tallyglass.toml` for what their flags do not say. `tallyglass health` checks a server, with or without TLS.
- The new units wait for NTP after a boot, for three minutes at most. To install one, move the old one away, and run `tallyglass setup member` or `setup mirror`.
- **A link of 100 Mbit/s now serves up to 1,000 members,** since blocks travel in pieces. [The guide](../docs/OPERATING.md#more-members) says how far an existing chain can grow.
- **A new chain of 120 members has a lookahead of about 6 minutes, and not 10.** Draws and renewed keys come sooner, but locks reach less far, and operators have 5 minutes to prevent a halt.
  Existing chains keep their timing. `genesis --lookahead` and `motion --lookahead` set another.
- **A mirror now holds 38,000 connections by default.** Install its new unit, which allows the files for them, and give it [2 GiB](../docs/OPERATING.md#a-mirrors-cores-and-memory) if strangers can reach it.
  Or keep the old size with `max-connections = 18000`.
- A member needs less CPU, and about 30 MiB more memory.
- A mirror with a moderate load spends a third of the CPU on each read, which may wait up to 4 ms longer. It sends the page compressed.
- `tallyglass relay` is [a mirror with no disk](../docs/OPERATING.md#relays), for a data centre or a website.
- `--leases` lets a mirror or relay [send rounds as datagrams](../docs/OPERATING.md#a-million-viewers), for a very large crowd of Go clients. It is off by default.
- `genesis --preset draws` and `devnet --preset draws` make [a chain for draws](../docs/OPERATING.md#a-chain-for-draws), which gives results in half a minute.
- **`audit --url` now needs over half of its servers to confirm the history.** Leave dead ones out.
- A change of keys, members or timing takes one block longer: one block announces it, and the next carries it out. So [a safe resume](../docs/RUNBOOK.md#when-a-resume-is-safe) can no longer undo one.
- `resume --give-up` abandons [a block that nobody can find](../docs/RUNBOOK.md#the-block-that-was-being-voted-on-is-lost). Nobody deletes votes by hand any more, and a known handover no longer ends the chain.
- A member or mirror that holds a block which a resume replaced now takes the new one by itself.
- Thieves of retired keys can no longer fool a server whose honest sources are silent, or end one that is up to date. It waits, and says why.
- SIGHUP and a closed log no longer end a member or a mirror. **Install the new member's unit,** which also starts it again after a stray SIGTERM.
- Caches are told to keep a seal or shares for ever only once no `resume` can change them.
- A member or mirror now waits for a file that its disk cannot read, where it could write over a sound block, lineage or signing record.
  If the error lasts, [move the file away](../docs/RUNBOOK.md#a-file-cannot-be-read).

### Clients

- `relay --calls` gives [Python, Java, C# or any language](../docs/guides/other-languages.md) dice, matches, locks and tickets as JSON. There is also [a verifier in Solidity](../evm/README.md), and [a page on installing the Go module](../client/README.md).
- Ask for a binary form with `binary=true` if a cache should keep it. A browser's `EventSource` now outlasts a mirror's restart, which behind nginx needs the new `nginx.conf`.
- In Go, `json.Marshal` of a receipt gives a receipt, and `beacon.ParseHash` reads a hash. TypeScript's `List` takes an array of names.
- The Go client takes 100 bytes a round from each mirror, by UDP where a mirror offers leases, and reads many old rounds as tiles.
  After losing all its mirrors it has its next round from the first handshake.
- **A draw now waits until over half of the listed mirrors, or a pinned one, hold its block,** and says which do not. That goes for the `draw` commands, `Stamp`, `Register` and their TypeScript twins.
  Only upgraded mirrors can confirm one. Drop dead mirrors from your list, or give `--pin` or `--confirmations 1`, which are `WithPinned` and `WithConfirmations` in Go, and `pinned` and `confirmations` in TypeScript.
- Retired keys no longer fool a client beside an honest mirror that answers within 2.5 s. For that, a first read takes 2.5 s if half of the mirrors hang. A pinned mirror is now trusted to be honest, and not only prompt.
- A handover no longer delays a round, and a burst of reads of old rounds no longer waits for a slow mirror block by block.
- The TypeScript client reads past rounds several times as fast, if you `watch` them or call `get` for many at once. It uses [tiles](../docs/SPEC.md#tiles), which any cache can serve.
- The TypeScript client connects to a URL that holds a name and a password, and its errors no longer show the password.
- Both clients read a stream whose line ends a gateway has changed, and the TypeScript client is on time behind a proxy that compresses.
- `draw commit` and `draw id` no longer fail while all mirrors are being restarted. Programs call the client's new `Lookahead` or `lookahead` before they make a plan.

### Auditors

- `tallyglass export` saves [history as plain files](../docs/guides/history.md), which `verify` checks offline. Any web server can serve them to clients, to `get`, and to a mirror's `--archive`.
- `verify` also takes the output of `watch --json` and of `/v1/rounds?from=`. `get` and `audit` take days and times.
- `verify`, `audit`, `draw verify`, `draw find` and `ticket find` print more lines, which name the chain's founders and the operators who signed.
- Every command that gives a result takes `--json`. Errors stay text on standard error, and the exit status is the same.

### Draws and lists

- `draw import --each-ticket` lets an audit [sample single ballots](../docs/guides/audit.md#sampling-ballots) from a manifest.
- `tallyglass ticket`, and the libraries' `ticket`, register [a year of keno or a batch of a million draws](../docs/guides/tickets.md) with one claim. Older checkers refuse a ticket's code.
- `--chains FILE` or `TALLYGLASS_CHAINS` names the beacon and its chain for draws at once. `draw find` then calls an ID void only if both do.
- `draw commit` [imports](../docs/LISTS.md) its file first, and `draw import` does only that. It takes `.xlsx` workbooks, and asks about sums, titles, repeats and bad bets.
  A script whose list is in doubt must give the flags that the refusal names, **even with `--yes` or `--dry-run`.** To draw such a list as before,
  add `--doubtful-rows keep`, and `--weight-column none` if it has a column of numbers that are no tickets.
- A file that is not a plain list already gives one, `plan.list.csv`. If that leaves rows, columns or sheets out, the plan binds them in a new field, `source`.
  **Update checkers first,** since older ones refuse that field. Or commit the output of `draw import`, which needs none.
- Encodings are no longer guessed, so **give `--encoding windows-1252`** for such a file. For one over 128 MiB or 10,000,000 cells, give `--format`. Go's `draw.GuessLayout` is gone.
- A registered raffle with too few entrants draws them all. Names may hold the joiners of Persian, Indic scripts and emoji. **Update mirrors and checkers first,** since
  older ones call such a raffle void, and refuse such names.
- `draw prove --all` makes every proof at once, `--ticket` finds a bet, and `draw winners` lists [a lotto's winning bets](../docs/guides/lotto.md) by class.
- A bracket takes its seeds from a `Seed` column, and names them.

### The page

- Any site can [embed the live view](../web/README.md#embedding-the-live-view) with one line of HTML.
- The page takes workbooks and pasted names. It shows every row that it leaves out, asks about every doubt before it registers, and saves the plain list. A private draw publishes no cell of its file.
- A verdict covers every file that the page was given. A file no longer replaces another, so use **Remove** to take one out.
- A closing time that has passed is refused. If your clock and the beacon disagree, making a draw takes two blocks longer.
- A draw that was registered after its closing time, such as a lotto, is amber until its reader says that they had the ID in time.
- The page runs [lottos and series](../docs/guides/browser.md#a-lotto), makes proofs of entry, and looks tickets up.
- A proof of entry shows how its holder fared, the search ignores accents, and the printed record holds the whole result.

### Games

- `tallyglass game`, the Go package `game` and `tallyglass/game` turn a round and a label into dice, a shuffle, a sample or a weighted pick, with no plan.
- They and `tallyglass match` run [matches with hidden cards](../docs/guides/games.md#a-match-with-hidden-cards). If you dealt cards with a draw, move to these, since every player could work that draw out.
- `tallyglass lock` and `unlock`, the Go package `lock` and `tallyglass/lock` encrypt sealed bids to a round that is up to one lookahead ahead. Nobody outside the project has reviewed the assumption behind that.

## Version 3

**Version 3 needs a new chain,** because the headers of blocks have changed. Keep a binary of version 2 to check its rounds and receipts.

### Bugs that are fixed since commit `023d439`

Each ID has a page in [the journal](README.md#bugs), with its test and what the fix cost. What is still open is in [the known issues](../README.md#known-issues).
**To upgrade from that commit,** stop all members at an agreed minute, upgrade them before their mirrors, and then upgrade the clients. The chain and its data are kept.

#### Agreement, keys and the operator's commands
- One old disk, or one `resume`, no longer lets members with empty disks vote twice (M1, M2). Beside 39 colluders, two old or resumed signing records are now harmless, with any number of empty disks.
- A member that has lost its record also returns after any block that holds its dealing, so colluders cannot keep it out by ignoring its poll (M4).
- A member with `restore-from` takes its mirrors' newest block before it first votes, which catches many disks that are restored by accident. Operators should set it.
- `genesis`, `motion`, `status` and `resume` say how many old disks the committee allows for. One of 3f + 1 members allows for none.
- A member erases a key file, or writes a signing record, only if the folder still holds the keys that it means. If it finds other keys there, it ends with an error, and uses them from its next start (C1).
- Members hold back a motion that removes members while too few of those that stay are in reach, whoever hands it in. A waiting motion keeps no other out, and `status` says why it waits (C2, O2, K2). No format changed.
- `renew`, `motion` and `submit` take the height from the clock, and not from a server (C3).
- `status` says `keys replaced`, and exits with 1, from the moment that a seat is taken, and keeps doing so while keys for a renewal wait (C4, O4).
- A leaver that was down gets its last rounds by calls, erases its keys and stops (C5). Members now answer a call for openings or for one seal.
- Rounds from just before a handover are no longer lost when all members lose their data and halt. The old committee stays linked until they are opened again, and a leaver stays for 64 rounds more (LO1).
- Approvals that do not count no longer make a motion too long (C6).
- `status --min-margin` counts every missing record, and so never allows the last copy to be wiped. **Scripts for upgrades must add the new `--ignore-past`,** which older releases do not have (D1, D7).
- `status --min-margin` fails at a member that cannot see every committee with rounds to open. `/v1/status` has the new field `unseen_committees` (O1).
- The guide's backup follows links, and fails without keys. **Check that your present backup holds a `secret.key`** (D2). The yearly renewal cannot destroy the new backup (O4).
- `restore` waits for every mirror's first answer, and prints `missing nothing` only if all answered and the old records were read. Otherwise it prints lines that begin with `unchecked` (D3).
- A store's file or table folder with a damaged inode gets a stand-in that ends in `.spare` (D4). A failed listing of `keys/pending/heights` no longer ends a member (K3).
- Files of version 2 are refused with nothing changed, and not called damaged (D5).
- **New key files have format 2, with a checksum.** Old ones are still read. An older release calls the new ones damaged, so there is no going back after a `keygen` or `renew` (D8).
- `submit` refuses a second renewal of one version, `status` shows a renewal that was overtaken, and `doctor` gives the seat's operator key (O3).
- `status` no longer calls a member that has just died `starting`.
- `resume` refuses height 1, where members that have lost everything would make the chain again. Restore from a mirror, or hold a new ceremony (AO1).
- The guide's backup refuses a file that exists (AO5).
- The chain goes on if all members lose their data folders while agreement is far behind. `keys/pending/blocks` now also holds the openings of the last 128 blocks. Operators need do nothing. If agreement has stopped and history is lost, the status advises a restore (K6).
- In a halt, members that take turns no longer open the overdue rounds (K4, in part).
- That now holds for members that are paused in turn too, whose links stay up (TM1).
- A server on an old disk no longer denies a seal that it has served (K7, by the fix of S1).
- A member refuses to start, and the tools fail, if `keys/renewed` or a folder in it cannot be read (K9).
- Damage to a key file of format 1 no longer ends a running member (K10).
- `keep-shares` refuses a value such as `6m`, which could mean months. A mirror that has one does not start until it is written in days, hours or seconds (K11).
- A running member that cannot read its renewed keys ends with an error once its old keys are erased, and no longer as one that has left (BK2).
- With f members down, one more that returns with an empty disk no longer stops agreement, unless it had begun to vote at that height, or the committee has 3f + 1 members (M3). Before its first vote at a height, a member now has a quorum record its *intent*, and it can ask about that later.
- A member with an old disk no longer signs a second vote, even if the copy was made in the midst of its vote. It renews its intent for each lock and each further turn (M6).
- A member that colluders shun replaces its record after any block that it has vouched for, however slowly it deals (M4).
- **The wire version is 13** (the messages `Intent`, `Witnessed`, `Errand`, `CarriedIntent`, `Testimony`, `WantChallenge`, `Challenge` and `Presence`, and more fields in `Poll` and `PollReply`). All members must stop and upgrade at an agreed minute, as OPERATING.md says.
- **The signing record's format is 6.** Records of formats 4 and 5 are read, so an upgrade needs nothing. Older releases refuse format 6, so going back means deleting the record.
- A block's commitments, shares and claims are held to its headers at every read (K8). Those of a block that a resume replaced become holes, and are fetched again. No format has changed.
- A passing read error no longer hides a write, or renames a sound file of a store (BS1). Reads look in a file and in its `.spare`. **Operators must keep both files.** An older release overlooks part of such a store, and fetches it again.
- **`resume` always needs the new `--last-round` and `--last-sealed`,** from the readers' records. Servers on old folders, or a mirror that had been cut off, had let a resume replace blocks and give a round two values (U1, X3, AX3).
- A seat that gets another operator key and keeps its node keys raises the alarm in `status`, `doctor`, the log and `TallyglassKeysReplaced` (U2). `/v1/status` has the new optional field `operator_key_replaced`.
- The guide's lines for backups say when they have failed (U3).
- A member's status says when it waits for its `restore-from` mirror (U4).
- After a restart of all, a flood of connections no longer keeps members from their links (J4).
- `resume` refuses a height that a known handover proves certified, `status` advises a restore there, and `restore` names that block as missing (F4).
- The yearly renewal compares the keys with their earlier backups before it shreds those, and a member logs damage to a key file that it holds (F1). Operators: copy the new lines of step 5.
- A request's file that cannot be read is tried again, and shown as `held back` (F2).
- A member that has lost its lineage calls no honest member a liar (E6).
- A passing read error at a handover no longer ends a member (E1).
- Damaged records are read again every 5 s, so they come back soon after their disk does (E4).
- So are the records that a start could not read. A member does not start while read errors leave it with no copy of its newest block, or of its lineage (UA2, UL1).
- Old copies of a store's lineage and tip that fsck brings back no longer hide newer spares (X2).
- `audit --dir` checks all that a server would take from the folder: blocks whose rounds are to come, the tip, and every copy of every seal, opening and handover. It refuses a store that holds links, and says `unchecked` after `--from` or `--to` (OP1). **Audit again any folder that somebody else gave you.**
- After a halt at a handover, `restore` no longer gives up because one of the named mirrors is behind (OP2).
- `audit --dir` also refuses links and pipes beside the store, on which a server could hang (OQ1).
- `audit --dir` refuses a folder that a member has marked as `contradicted` (UF4).
- An index that reaches far beyond the head no longer makes the scrub use a whole core, or keeps a server or `restore` from ending (OQ2).
- Nor does an index that claims a vast span of records without their files keep `audit` or `restore` from ending (UD2).
- A store uses a spare folder again if a table's folder cannot be made (X4).
- A link among a member's keys that leads nowhere is an error, and no longer makes the member stop for good (X5). **A member does not start until such a link is mended or removed.**
- A read error just as a round is added no longer erases the rounds before it (X6).
- A store refuses a handover that its blocks contradict (X7). A member that returned with a lost block's handover had made the others end at every start.
- With f members down, a broken link between two others does not stop agreement. A third member carries the intent and its signed answer (V5).
- The yearly renewal compares the keys with their backups byte by byte, so an empty file no longer passes (FA1). Operators: copy the lines of step 5 again.
- A seal's headers, with its pin, must be of consecutive epochs. Before, a retired quorum's keys could seal any later block, for clients, mirrors and members (QA1). No format has changed. Operators should upgrade, and other verifiers must add the check (SPEC.md, section 8, step 3).
- A member casts no vote at a height that a handover in its lineage shows to be sealed (V7).
- Colluders that trickle intents can take at most a quarter of the time of a member with a slow disk (V8).
- A member's own slow disk no longer costs another seat its votes (J5).
- A sector of openings that cannot be read for a while no longer loses its earlier rounds, whoever meets the error first, and no longer holds up new ones (X6).
- The yearly renewal's last step destroys no backup unless all can be read and at least one holds the same keys (FA1). Use the new lines in the runbook.
- A replaced member does not stop for good while `keys/renewed`, or a folder in it, is empty, since a disk may not be mounted (X5).
- Members make and vouch for no block at a height that a known handover proves certified, and a store refuses a handover that its seals contradict (X7, F4).
- A motion that adds members waits while its quorum needs a newcomer that has not just shown, by a signature, that it runs with its keys (C2). Either end may call.
- `status` and `doctor` fail at a margin below zero once round 1 is due (X9). `doctor` checks every path below the folders, and fails if root runs it on another user's (X10).
- The runbook destroys old backups only once `doctor` says that no round needs earlier keys. `submit` and `doctor change` warn in a halt, and name no time. After losing a machine in a halt, restore the backup first (TC4).
- `doctor`, `renew`, `motion` and `submit` reach a member with `http = ":7401"`. `doctor` fails if a running member's status cannot be read (TC2).
- A motion takes at most two blocks off the lookahead, unless forced (TA1).
- A resume no longer ends its member, or gets lost, when other operators resume at the same moment (AX6). A member that has been without a record has an empty `signing.record.lock`.
- `doctor` fails on a data folder of another chain (AX4).
- A member's files `unconfirmed` and `contradicted` are also kept in `keys/pending/blocks`. After a forged history, empty that folder as well as the data folder (AQ2).
- A fooled member ends as soon as f + 1 peers contradict it, whatever the others do (AQ3).
- A member whose lineage is in doubt erases no keys until f + 1 other peers show the handover that retired them (AQ3, KK1). Its keys folder may hold the new file `witnessed`. No crash lifts that rule (KK2). The runbook says what to do if the peers have gone.
- A short `peers.json` no longer lets f thieves end that doubt while its honest peers are out of reach (KL1).
- Names in `peers.json` that lead to one address, or to the member itself, have one say on its lineage (KL2).
- A member keeps its doubt, and its keys, if all of a short list have answered and no more than f others agree, under whatever name it is listed itself (UK1, UJ1).
- A peer that lacks the newest handover no longer counts as agreeing with it (UK2).
- A member that can write neither mark of a doubt ends, and one that cannot look them up keeps its keys until they are witnessed to be retired (UK3).
- A leaver that is restarted while it hands on a round stays for 64 rounds from that start. Its keys folder may hold the new file `handing-on` (UK4).
- A member ends if it cannot cancel a `resume` that is held up, which could otherwise replace its signing record later (UK5).
- `audit --dir` refuses a file of openings whose number is 2^62 or more, which an old index could lead a server to (UK6).
- A member whose `peers.json` names many who have gone compares its lineage again after each new doubt (KK1).
- A running member whose blocks have run out hears every lineage before it takes a block, a seal or a handover from anywhere, and ends once more than f peers contradict what it holds (AQ1, FO1). Beside a silent peer, the recovery from a long halt waits for a second twice a minute. No format or message has changed.
- A start syncs the signing record, the keys and the other small files that it reads, so a kill and then a power cut cannot take back what it has acted on (LD1).
- A resume that is stopped midway no longer stalls its member, or writes over a record that the member has rebuilt meanwhile. The member cancels it after 2 s (LD2).
- `status` has the line `kept keys`, and `/v1/status` the new field `keeps_old_keys`, while a member keeps retired keys because it doubts their handover (LD5).
- **Every command refuses a flag with an empty value,** and an empty `TALLYGLASS_` variable no longer overrides the file. `draw verify --bets ""` had skipped the check of the bets (CM1).
- `status` exits with 1, and not 2, at a mirror that reaches no member (CM5).
- The lines for backups, the yearly renewal and leaving pass over keys that a killed `renew` has left (CM6). Operators: copy the new lines.
- The guides give a round's due time rightly, and say where `--lineage` and `--force` belong (CM7).
- `resume` takes a reader's lineage as `--lineage`, and refuses a height that it proves certified (CM9, in part).
- A hearing of lineages also asks each source for its newest seal, so that a handover which a resume replaced fools no empty server once the new block is sealed (AQ5, in part). A member leaves it out if more than f peers deny it. Otherwise the server ends, and names both sources.
- **Protocol:** a member answers a call for a block with the last header and certificate of its newest one. A hearing asks for that, or a server for its block, if it may contradict a handover. So a replaced handover fools no server once the new block is certified, if an honest source shows it in time, or at a member more than f (AQ5, in part).
- At a member, the last header of an unsealed block counts against a handover only if more than f peers show one. So the holder of a plain block that a resume replaced cannot end it at a true handover (UG1 in part, UM1, UM2).
- A `peers.json` that lacks some members no longer lets f thieves end a member, as long as it names more than 2f others (AQ4, in part, and SE2).
- The runbook's steps for a lost block now work when operators take them one after another: all stop and delete before any starts. `status` points to them (UC1, in part).

#### What members and mirrors serve
- A member or mirror never takes back a round, a block or a draw's result. After a start it answers 503 for `latest`, and for whatever could have existed by then, until it holds that (S1, S3, S14, D6).
- Mirrors that follow each other no longer keep a false halt alive (S2). A stream ends rather than skip a round (S4).
- A server that answers 101 hangs nobody (S5). Strangers cannot keep a mirror from the rounds, seals and handovers at a member's public port (S6, S7, S12).
- Hung upstreams delay a refill by a minute or two, and not by hours (S8). Short headers and swollen reports no longer exhaust a mirror's memory (S9, S10).
- A mirror always asks its first upstream first for `/v1/status`. A claim that two blocks have left out goes to every upstream (S13).
- **Protocol:** mirrors ask for `/v1/rounds/latest?held=true`, which older servers refuse. Upgrade upstreams before the mirrors that follow them.
- **Protocol:** a late mirror sends `Tallyglass-News-Age` with `latest`. A proxy between two mirrors must pass it on.
- **Format:** `/v1/lineage` leaves `total` out while the server may lack handovers, as for up to a block after a start. Older clients and pages refuse such an answer, so upgrade them. `docs/vectors/lineage.json` has the case.
- **Protocol:** a request with over 128 headers and commas gets 431.
- **Configuration:** `deploy/nginx.conf` counts readers by /24 and /32, and gives its errors the API's form (S11). Install it again.
- A mirror never gives 404 for a round that an upstream has proved (AS1).
- A retired mirror that has lost its lineage or its newest block warns, and names no `total` of handovers (UC2).
- A clock that was slow at a server's start counts only until it is set right (AS2).
- A member with an empty disk no longer believes its own clock that the chain has not begun. Before round 1 it answers 503, also at `/healthz`, until f + 1 others have answered it (AS3).
- A server that may lack handovers denies no block that a longer lookahead would allow (AS4).
- The TypeScript client finds a conflict with a shorter lineage that names no `total` (AS5).
- Look-ups of old draws are served in the order of how little each network has asked for, so a flood shuts out itself (W7).
- A mirror on an empty or old folder hears every upstream's lineage before it stores anything, and ends with an error if two conflict (J9).
- An emptied member with a slow clock no longer denies its last round for a moment (H7).
- nginx.conf waits 5 s for a header, and gives its own 400 and 405 as problem documents (H5).
- Members, mirrors and `restore` store a retired committee's seals only once they hold the block after them, so hashes link the whole past to the committee in office (QA2). No format has changed. A folder that was filled earlier is not checked again: refill it if you distrust one of its sources.
- A member whose blocks have run out, and `restore`, hear every source's lineage before they store anything, and end with an error if two conflict (J9, TC1). `restore` then exits with 1.
- A mirror ends if an upstream that it had not heard at its start proves another lineage, and a member if more than f peers do. Neither starts again on that folder (J9). Data folders may hold the new files `unheard.json`, `unconfirmed` and `contradicted`. The runbook says what to do.
- The 503 for an overdue draw now holds its `stamp`, which both clients take, and `draw find` prints the registration (E3). The field is new and optional.
- **`mirror --retired` now needs `--last-round` and `--last-sealed`,** and refuses a folder that stops short of them. Add both to every retired mirror's settings before upgrading (TC3).
- Behind a proxy, one stranger can no longer take every place for look-ups of old draws, or the whole pool of claims (H6).
  **Configuration:** a mirror has the setting `proxy`. Operators: name your proxy there (the shipped settings name 127.0.0.1), and have it put the reader's address last in `X-Forwarded-For`.
- Half requests can no longer fill the shipped nginx, with or without a firewall (H5).
  **Configuration:** `deploy/nginx.conf` is now nginx's whole main file, and needs the stream module (`libnginx-mod-stream`). Operators: install it again. `deploy/nftables.conf` is gone.
- Short streams from one address no longer use up a proxy's ports to a mirror, which now resets a connection that the proxy has closed (AE5).
- A server writes to further streams only when it has served the seconds, however late those are (R18).
- A running mirror whose blocks have run out, as after a pause, hears every upstream's lineage before it takes anything (AQ1, RL1).
- A mirror hears every upstream's lineage before each new block, seal or handover, so a machine that wakes with its clock unmoved takes no forgery (FO2). Beside a silent upstream, each of those comes one or two seconds later.
- A member hears every peer's lineage before each new block, seal or handover that it fetches, and before an agreed block unless more than f peers have signed it over links that are older than its last hearing (FO2, AQ5). Beside a silent peer, each of those comes a second later.
- A server that has seen a committee's certificate no longer goes by its clock to take the one before as still in office (UH1).
- **Configuration:** `deploy/nginx.conf` starts unchanged on Debian, with its cache in `/var/cache/nginx-tallyglass` (AE2). It tells IPv4 networks apart at an IPv6 port (AE3), and short connections no longer use up its ports on loopback (AE4). Operators: install it again, and delete the old cache.
- Behind a named proxy, a mirror with too many unsent bytes closes connections of the reader's network that holds the most. Before, a stranger could have any slow reader closed (LD4).

#### The clients
- The Go client says that a round is not published, or gives a `StaleError`, only after it has asked every mirror (G2, R6). The error of a call that ended sooner matches neither.
- It compares every mirror's lineage before its first answer, also for a first `Wait` or `Watch`, and again after it was idle or its machine slept (G3). `Committees` hears every mirror (G5).
- `Chain.Lookahead` and `draw commit` follow a motion that changed the lookahead. A program should call `Committees` before `draw.Soonest` (G10).
- No mirror can hold a call by an endless or slow lineage, or by status 101 (G1, W4, S5).
- `Register` sends its claim to every mirror in each block, whatever the look-ups do, and survives a slow clock and a machine's sleep (W4, W5, W6).
- A watch that has paused catches up, and a caller in the past does not hold up one in the present (G4).
- A read that has had no answer for 2.5 s goes to every mirror (G6, R9, L1).
- Errors hold no escape codes from a mirror (G9). `get` exits with 2, and not 1, if one mirror forges while another says "not yet".
- The Go client uses only the first four issuers in a mirror's chain of certificates (G11). An operator whose chain needs more must shorten it.
- The Go client passes on no "not yet" if its request to some mirror ran out of time in its own queue (AG1).
- Nor does Go's `Stamp` then call a draw pending. It fails with `ErrUnavailable` (UF2).
- A first `Wait` for a past round no longer leaves a slow mirror out of the comparison of lineages (AG2).
- In Node the TypeScript client sends requests with `undici`, a new dependency, since one mirror could crash the `fetch` of Node 20 (T5) or hang it (N7). To use your own, pass `fetch`.
- It compares every mirror's lineage before its first answer, and `committees` does so again (T10, N1). A chain verifies nothing until it holds the `committee` that its client was given (T9).
- It calls a round unpublished, or a draw `pending`, only after it has heard every mirror (T7, R6, N2). `register` sends its claim to every mirror in each block (T6).
- Its reads no longer queue without bound (T8, N6). A watch that is a little behind catches up (T11), a clock that is set back makes no round late (T12), and silent mirrors cost a first call under a second (L4).
- TypeScript: a program that is busy or paused no longer takes honest mirrors for silent, which let retired keys fool it (AT1).
- TypeScript: `latest` is not stale, and a round that was just seen is not refused, before every mirror has been heard (AT2, AT5).
- TypeScript: a silent mirror no longer delays a `wait` for an overdue round, and look-ups and `latest` no longer hold up other reads (AT3, AT4).
- TypeScript: in Node a 421 fails its request, so no mirror can keep the program from exiting (AT6).
- TypeScript: a client that is given a `committee` compares every mirror's lineage to its end. Before, that committee's own retired keys could fool it (B5).
- Go: a paused program no longer takes honest mirrors for silent (B1).
- Go: an HTTPS proxy may be named by its IP address (B3).
- The page saves a private draw's link as `NAME-link-without-names.txt` (B4).
- A waiting client keeps a stream from every mirror in its list, so mirrors that hold rounds back no longer delay it, in a halt or out of one (G8, R8, L2, L3). It returns to a mirror that has recovered.
- A Go client on a link with round trips of 1 s has its first round after six of them, and not after 15 s or more (R7).
- **Protocol:** `/v1/stream` has a third role, `further`. It is written after the seconds, and a full mirror closes it first. An older mirror answers it with 400, so **upgrade mirrors before clients.**
- **Sizing:** a mirror needs four places for every three clients that list it, so at most about 13,300 should list one. 40,000 clients with lists of eight need 24 mirrors.
- `docs/vectors/clients/follow.json` has changed: `role` replaces `first`, `late` is gone, and `spoke` has `dueIn`. `tallylab`'s `--two-streams` is now `--shipped`.
- The TypeScript client keeps a stream from every mirror in its list, by the same rules as Go's (G8).
- A TypeScript read goes to every server after 2 s, and never fails before all have had their chance. Each server has its own line of reads (R10, AT4, T11, and the TypeScript half of E2).
- In a browser, a burst of reads no longer fails by queueing behind the six connections to a host (G7's sibling). On a link with round trips of 1 s, the first round comes about 3 s sooner (R7's sibling).
- No answer leaves either client until every mirror has been asked for its lineage within the last block (8 s to a minute), or has given a round of the answer's epoch or the one before. Retired keys can no longer use the day after a comparison (G3, T10, Q3, H1, H2, B2, BS2).
- "Not yet" is put to every mirror, whatever the client's clock says (G2, R6b).
- **API change:** no server denies a round that is due. It answers 503 with `"overdue": true`, also in a halt (S14). The Go client gives the new `ErrOverdue` (which matches `ErrUnavailable`), and TypeScript the new code `overdue`, where they gave "not yet". Until it is upgraded, an older client reports this 503 as a failure of its mirrors. A monitor that counts 503s will see them in a halt.
- A mirror that starts hears every upstream, for up to 2 s, before it names a latest round (S3, in part).
- `Committees`, `committees` and `get --lineage` fail unless some server has caught up (Q1). TypeScript's hears every mirror for 5 s (Q2), and no refused lineage cuts its comparison short (Q4).
- A pause of a Go client in a handshake is no failure of the mirror (Q5).
- A burst of 1,000 Go reads succeeds (G7), and a dead mirror fails no read of the past in a halt (E2).
- Retired keys can no longer halve the time that an honest mirror has to show a handover: each mirror is asked from the newest handover that it has itself shown (Y4, Go and TypeScript).
- A Go call that ends before every mirror is heard gives no `StaleError` or `ErrOverdue` on one mirror's `overdue` (Y2).
- Calls of `Committees` that overlap beside a silent mirror hold up no other answer (Y1).
- A dead mirror behind nginx fails no Go read of the past in a halt (Y3).
- A dead or hostile mirror can no longer use up the handshakes that a waiting Go client's reads need, which stalled a watch for 20 s after a halt (E5).
- While a round is overdue and all mirrors refuse, each is dialled again within 3.5 s. Slow refusals had hidden a recovered mirror for 20 s (Z1).
- A network that holds over a quarter of a mirror's places takes no other network's further streams, and in a halt a client asks a mirror that has been full as a second (Z2). `follow.json` has changed.
- In a halt, refused look-ups of a draw fail no Go read of the past (FA3).
- Before a Go or TypeScript client gives a round or stamp whose block a retired committee has sealed, it asks every mirror for that seal, and stops with a conflict if two proved versions differ (Q6, in part). No format has changed, and operators need do nothing.
- New: `beacon.Chain.HandoverAfter`. The vectors have two more valid rounds and two more valid seals.
- A Go `WithClock` that is set back no longer makes a comparison of lineages last longer, which had let retired keys forge a round (L10).
- The Go client no longer blames a mirror, or dials another, for a refusal that crossed its round on the way (L11).
- A client's last stream can no longer hide rounds that its mirror has, in Go or TypeScript. That had made rounds up to 50 s late (L12). No format changed; SPEC.md's rule 6 has the new read.
- A Go client begins no comparison after its last call (L13).
- A Go client that is short of cores no longer takes its own slowness for the silence of its mirrors (R12, in part).
- Both clients compare streamed and latest rounds as soon as their committee has a known successor, so a slow clock lets no forgery through (Q6, in part). Each stream now fetches its own mirror's seals, which is one more request for each block.
- A client that has not followed a mirror for a block, or for a minute if that is less, asks it for the handovers again, whatever rounds it has had. An idle one could miss a handover for a day, and give a forged round of the past (PA1, PB1).
- The Go client does not fetch a seal twice on one stream, which could make a round late on a slow link (PB2).
- A new Go client that hears of a handover no longer dials a mirror for a seal that its stream has just fetched there (FL1).
- One silent mirror no longer fails the Go client's reads at others that differ from it only by their paths. Each such mirror now has connections of its own (UB1).
- When a halt ends just before a handover, the Go client waits for a silent mirror's lineage and seal at the same time (FL2, in part).
- When a halt ends just before a handover, both clients wait for a silent mirror's lineage and seal at the same time (FL2, in part).
- A TypeScript client compares no seal before it holds the committee that it was given. Before, that wasted an honest mirror's chance, and a forged round could pass (UF1).
- If two seals of a retired committee's block pin different certificates, both clients give the one that the next block names, or no answer (AX1).
- TypeScript's `onWait` gets only stamps that have been compared. `WithReport` and `onFailure` get a stale answer as text, without its round (QA4).
- In a halt, refused look-ups no longer fail Go's `Shares` (QA5).
- Clients compare an old block's headers, and not its pinned certificates, so two seals of one block are no conflict (X8). `docs/vectors/seal.json` has one more case.
- A Go client that follows streams answers `Get` and `Latest` from the rounds that they have given, and a read ends when a stream gives its round. It keeps 64 rounds, uses a refused stream's connection again, and compares lineages on its streams' connections. A crowd that is short of cores thus recovers sooner from a restart of all mirrors and from a halt (R12, in part).
- A heartbeat no longer stands for a mirror's answer, so a stuck stream cannot make a Go client report a false halt (R13).
- A prompt liar can no longer hide that a Go client's last stream is stuck (R14). A client with a list of one mirror now checks its stream too, in Go and TypeScript (L12).
- A mirror that wins one stalled read can no longer make the next take 12 s (R15).
- A stream's opening counts as a comparison of lineages only if its mirror shows a whole one (R16).
- A distant honest mirror is again heard on old blocks that are read seconds apart (R17).
- The latest round is never older than a transcript that the client has given, in Go and TypeScript (TB8).
- A client that holds a forged seal of a retired committee's block reports a conflict, and no longer calls true rounds invalid (TB9).
- Mirrors that feign the end of a halt can no longer make a Go client's read take over 5 s (AC1).
- A Go client whose clock has been plainly slow no longer answers `Latest` from its streams (AC2).
- A Go client's first reads in a halt fail within 3 s again (AC3), and a watch no longer dials for a range that its streams are bringing (AC4).
- A client takes a server's seal in place of the one in its memory if both have the same headers (AX2).
- A server with no keys can no longer stop a client with a second seal of the same headers (AW1).
- A burst of look-ups no longer crowds itself out of a good mirror. A client sends a server eight at a time, and a mirror lets 1,024 searches wait (RD1).
- In TypeScript, reads of rounds no longer wait behind a burst of look-ups (RE1).
- With a slow clock, TypeScript's `wait` no longer sleeps through its round. It now holds its streams however far off the round is (RD3).
- A hidden page with a slow clock is on time too. It asks every mirror for a distant round every 3 s (RE2).
- Beside silent mirrors, a new TypeScript client has its first round 0.8 s sooner (RD4). Mirrors that give the genesis slowly no longer slow the first read, in Go or TypeScript (RD5).

#### Draws and the page
- The page no longer overwrites or drops a kept draw or key, whatever tabs, full storage or failed reads do, and no tab registers a forgotten draw. It saves each new draw's link as `NAME-link.txt` (T3).
- A hash in the page's address no longer counts as one that the reader gave (T1). `--draw` refuses the ID of all zeros (W10).
- Private always gives a link without names, and a private bracket is refused (T2).
- **API:** a hidden list never calls a name absent. Go's `HiddenList.Find` returns the new `draw.ErrNotFound` in place of `ErrNotListed`, `findHidden` no longer returns `"absent"`, and `draw check --name` exits with 2 in place of 1 (T4).
- An entrant's name can no longer make the page take a list for a document (T13).
- The page holds every check to the committees that it remembers, for each chain and even with no mirror, and remembers a conflict. They are under a new key in `localStorage`, and the old one is still read (T9b).
- The command and the page read a list alike, and ask about signs of a misreading (W1, W2). The page no longer guesses columns.
- **Scripts:** on a terminal, `draw commit` shows the list and waits for `yes`. With no terminal it asks nothing, but refuses a list that is in doubt. Give `--yes` to accept one, and `--dry-run` to see it (W3).
- A hostile document is refused before it fills the memory (W8). A killed `draw commit` leaves no empty key or plan (W9). `draw run` does not replace a file that came during its wait.
- The page works again in a Firefox that blocks all cookies (AP1).
- `draw run` reports a conflict of lineages as that, and not as an interruption (AP2).
- With no mirror, the page also holds a receipt to the committee that an older page remembered (AP3). A conflict that one tab finds stops the others (AP4).
- A list whose file's name ends in `.json` can be put in the page's box for the list (AP5).
- `draw commit --dry-run` says that it sent nothing, and warns when its ID may not be the draw's (AP6).
- The page and `soonestClosing` go by the lookahead in force (H3). The page withdraws a looked-up round on a conflict (H4).
- `draw run --out` refuses a pipe or a device, and an empty `--committee` is refused (H8).
- The TypeScript library and the page refuse a stamp whose second header is not of the next block, as Go always has. Before, retired keys could forge a stamp for any later draw (QA3).
- The vectors have two more invalid seals and one more invalid stamp.
- The page refuses a receipt whose round is not the one that the ID gives (TB1).
- A list or file of bets is refused if the plan binds none, in TypeScript, on the page and in Go's library (TB2, TB5).
  Go's `draw.Verify` and `VerifyFile` now always call `entrants`. A caller with no list must return nil from it. `draw.ErrUnboundList` is new.
- A `draw commit` that loses to a rival removes its file only if that still holds its own plan (TB3).
- On the page, Look up holds a receipt that is already loaded to the mirror's round (TB4).
- The page chooses closing times by the beacon's clock if the browser's is slow (TB6).
- It also goes by the newest round that it has shown, whatever its mirror then gives as the latest (UF3).
- The page registers nothing by itself if the form was edited while it waited for the mirror (TB7).
- The page takes the last receipt's list out of its box when a draw binds none, and no longer turns that draw red (AW2).
- `draw commit` checks its clock against every mirror, and not only the first to answer. A silent mirror holds it up for 5 s (CM2).
- `draw verify` exits with 1, and not 2, if it is given a list that the plan does not bind (CM3).
- First runs of `draw commit` in parallel share one key, and no longer fail (CM4).
- The page no longer ignores one of two receipts or lists that are dropped together, and so is not green beside a changed one (RD2).
- The page no longer ignores a list beside a file of proofs, nor calls a plan or proof in the second box a changed list (UB2).
- A slow clock no longer makes TypeScript's `find` call a drawn draw registered (UB3), and the page names every drum of a long draw (UB4).

#### The laboratory
- The promise check is now in the repository. `lab/promises/run.sh small` plays a timetable of faults against real processes, and judges what the clients got against `docs/PROMISES.md`.

### For organisers and entrants

- **A plan is now [registered in a block](../docs/REGISTRY.md), under one ID.** That replaces version 2's stamps, with which a lotto could be drawn while its
  tickets were on sale, and which a power cut could lose. The ID fixes the closing time and the terms, and is short enough for a ticket.
  Registering takes about two minutes, and the draw comes about ten minutes later.
- `draw id` prints an ID before there is a list. `draw commit` takes `--closes`, prints the ID, and can be run again with no harm. Its `--in` counts from the closing time.
- `draw find ID` shows the numbers or positions from the chain alone, so an organiser cannot bury a result. `draw verify` and `draw check` take `--draw ID`.
- [A lotto](../docs/guides/lotto.md) can bind its file of bets with `--bets`, and prove each bet.
- [The page](../docs/guides/browser.md) looks up an ID, from its box or at `/d/ID`, and gives every visitor the same verdict whenever they come. One link could turn
  two draws green, and now cannot. The page keeps all of an organiser's draws, and goes on registering them after it has been closed. Links of version 2 no longer open.
- `--no-stamp` is now `--unregistered`. `draw stamp`, the file `plan.stamp.json` and KEY/NAME/DAY are gone.

### For programmers

- In Go, `draw.Organiser` makes IDs and plans, and the client has `Register` and `Stamp`. `Plan.Run` takes the stamp, and `Trust.Draw` is a `beacon.DrawID`.
- In TypeScript, `Organiser.plan` and `sign`, `client.register` and `find` do the same. `client.stamp` takes an ID, and `client.stamps`, `drawOf` and `RivalError` are gone.
- The TypeScript client waits for rounds on streams from two mirrors, and has the new options `pinned` and `hidden`. The order of its URLs no longer matters.
  It needs mirrors of this version, and follows no redirect.
- The Go client follows streams from two mirrors, which all its callers share, and has one budget for handshakes and one for retries.
  It picks its mirrors at random, so the first URL is no longer special: name a mirror that you trust to be prompt with `client.WithPinned` or `--pin`. It needs mirrors of this version, and follows no redirect.
- `/v1/stream` takes `count`, after which it ends and leaves the connection open, and `role=second` for a spare stream. Its heartbeat comes after a period and a quarter with no round, where it took 15 s.
- One route, `/v1/history`, replaces `/v1/seals`, `/v1/openings`, `/v1/holdings`, `/v1/tip` and `/v1/epochs/{e}/commitments`.

### For operators

- One reader who sent requests without waiting for the answers could make a mirror's rounds seconds late. A connection now gets one answer at a time, and then goes behind the others.
- **Give each mirror the upstreams of 40 operators,** and not three, which could all be faulty. `doctor mirror` warns of fewer. The mirror counts as a reader at only three of them,
  which `tallyglass_upstream_chosen` names, so the other members stay quiet. It asks those with `role=second`.
- Upstreams could keep all of a mirror's cores busy through TLS. An upstream may now send at most six certificates, in a handshake of 16 KiB, and few small TLS records.
- A mirror that is stopping lets its readers go over up to 4 s, and serves them meanwhile. A full mirror gives the place of a second stream to a newcomer.
- Members and mirrors keep each block's claims for ever, in sparse files. That takes [2 to 15 GB a year](../docs/OPERATING.md#sizing), and `audit` checks them.
- A genesis or a motion may not set a lookahead of 128 blocks or more.

### Other flaws of version 2 that are mended

- One stranger's TLS hellos could keep every newcomer out of a mirror, and so could a mirror full of idle connections. Networks now take turns, and an idle connection gives way.
  A full mirror closes a new TLS connection, where it used to answer 503.
- A stranger who spent a member's `max-rate` kept its new rounds from other operators' mirrors. Requests for those are now answered whatever the rate.
- A stranger could use up a mirror's open files, so that its store failed and it stopped. It now accepts no connection while 512 more than its limit are open.
- A stranger could pin 1.7 GiB of the kernel's memory at a mirror, by sending what was not read, or 1 GiB by not reading. [Both are bounded now](admission.md).
- A renewed certificate is served at once, where it took up to a minute. A mirror warns before its certificate expires, and `TallyglassCertificateExpiring` is the alert for that.
- On a slow link, a member that fetched the past filled the link with copies and never finished. Members, mirrors and `restore` now share
  [one fetcher](one-fetcher.md), which measures the link. A member also refuses a seal that contradicts its neighbour, as mirrors did.
- A file that took writes and failed every read was fetched again without end. A repair is now read back, and its failure raises `TallyglassUnreadableFile`.
- After five years of the most renewals that colluders may order, a member took over 12 s to start. It now takes 0.4 s, and a tenth of the memory.
- Keys that also ran on a colluder's rehearsal chain could be made to give away their shares of the true chain. A member now checks what it decrypts.
- A member that was restored from a snapshot of a virtual machine could deal one secret twice, and so reveal it.
- An I/O error on `signing.record`, or on a file in `keys/pending`, stopped a member from starting. It now counts as damage, as in the store.
- A member that was paused, cut off or stuck said that published rounds did not exist yet. It now answers 503.
- A handover raised a false "agreement has stopped", because new links were dialled slowly. A halt was announced as still to come.
- `status` and `doctor` tell a newcomer, a leaver and a member with replaced keys what they are, and systemd no longer restarts a leaver.
- A record that no member has is named in `status`.
- `status` and `resume` warn when the resumes that they ask for are enough for a fork. The alerts `TallyglassKeysReplaced` and `TallyglassTurnsFailing` are new.
- A caller with no key could take a member's cores, and colluders could fill its memory or its link. Each seat now has one account, and strangers share
  one more. [One table](../docs/SECURITY.md#the-sum) adds up the worst that they can cost.

## Version 2 (commit `bcfa001`)

**Version 2 needs a new chain, with new keys.** The genesis, the proofs, the members' messages, the data folder, and the fingerprints of
lists have all changed. Keep a binary of version 1 to check its rounds and receipts.

### Flaws of version 1 that are mended

- A member that was rebuilt from its key alone could help to give a round two values. It now asks the others before it votes again.
- Lost disks could halt the chain for good, though no more than 39 members were ever down. Members now rebuild their signing records by
  themselves. If too many lose them at once, `tallyglass resume` lets the operators go on.
- Colluders could halt the chain by filling the members' uplinks with questions, or take their cores with TLS key updates. Each peer now has a budget.
- A mirror could change the bytes of a round, though not its value. The clients now accept only the one sealed proof.
- Some rigged draws looked fair. Only a proved draw now does, and names that are made to look alike are refused.

### For organisers and entrants

- Members *stamp* a plan, which proves that it came before its round, and is the only one for its organiser, name and day. `draw commit` asks
  for a stamp unless it is given `--no-stamp`, and `draw find` looks one up.
- [A whole draw runs in the browser](../docs/guides/browser.md), from a spreadsheet to a link with a countdown.
- Spreadsheets are read as they were exported, with a choice of columns. A plan can hold several drums of numbers, and a sample can be weighted.
- `draw hide` makes one file in which the entrants of a private list can look themselves up.

### For programmers

- The Go and TypeScript clients follow changes of members, still from the chain hash alone.
- Clients keep a spare connection, so that a silent mirror costs less time. The TypeScript client verifies in WebAssembly.
- A URL can name its chain, as `/chains/HASH/v1/…`. Only such URLs may be cached for ever.
- Verified values, and the output of a draw's generator, can be streamed as raw bytes.
- The Go package `beacon` now holds only what readers need, and the TypeScript client has moved to `js/`.

### For operators

- [Members can renew their keys, join and leave](../docs/RUNBOOK.md#changing-keys-and-members) while the chain runs, and its timing can change. An offline
  operator key signs each change. The commands are `renew`, `motion`, `sign`, `collect` and `submit`.
- `tallyglass node` is now `tallyglass member`.
- History is kept in files of checksummed records. A server finds damage, and mends it from others while it goes on serving.
- A member or mirror that is far behind goes to the newest round first, and fetches the past afterwards. `tallyglass restore` refills a member from mirrors.
- `tallyglass status`, the alerts and the dashboard say when agreement has stopped, while sealed rounds still hide that from readers.
- Members without readers do less work, and mirrors share their connections fairly among networks.
- Members have a new setting, `uplink-mbit`, which must be no more than their link carries.
- There is [a runbook](../docs/RUNBOOK.md), with an entry for every alert.

### For auditors

- [The members' protocol](../docs/PROTOCOL.md) and [the argument for secrecy](../docs/SECRECY.md) are written down, and
  [one page](../docs/TRUST.md) explains a draw without mathematics.
- [The laboratory](../lab/README.md) has gained a seeded simulation, a model checker, and a checker that watches a running beacon from outside.

## Version 1 (commit `698e004`)

This was the first working beacon. Do not run it, because it has the flaws above.

- A fixed group of members published a value every 2 seconds, with a proof that anybody could check.
- Mirrors served rounds, transcripts and a web page that checked receipts. There were clients in Go and TypeScript.
- `tallyglass draw` drew winners, samples, orders, brackets and integers, with receipts and proofs of entry.
- Operators had a devnet, `status`, `doctor`, `audit`, and proofs of a member's misbehaviour.
