// Package model checks the rules for vouching, voting, lost signing records and handovers in every state that
// a small committee can reach. It shares no code with the product, and its tests are its only user:
//
//	go test -v ./lab/model           small committees, and a counterexample to each weakened rule
//	go test -v ./lab/model -large    committees of 6 and 7 too, in a few minutes
//
// Read rules.go for what an honest member does, steps.go for what can happen to it, and
// properties.go for what must hold. journal/lost-records.md says why the rules are as they are.
//
// Crashes and lost records have no limit, and there is no clock. What follows is
// left out or simplified, each time in the attacker's favour.
//
// # Consensus
//
// Turns, locks and blocks are not modelled. A vote stands for all that a member signs at one height
// under one record. The model relies on Tendermint's own theorem: two decisions take two quorums, one that
// precommits a block and one that later prevotes another, and each member of both has broken its lock or
// signed twice. An honest member can do that only under two records. So a fork needs 2q votes, where a colluder
// counts twice, and an honest member once for each of its records, up to two. The model reports a fork as
// soon as there are that many. It takes any q votes for a decision, and any decision for a certificate.
//
// # Messages
//
// Signing a roll and answering a poll change nothing in the member that does it, and nobody has to
// use what it was sent. So each is done as early as the rules allow, and kept for as long as the rules
// would accept it. That covers every delay, loss and order of those messages. The maker is a colluder. Of its
// rolls only the first that becomes a voucher matters, and from then on the voucher may be shown to anybody.
//
// # Rollbacks
//
// A rollback that one of the answers at the member's start proves has no limit. One that nobody can prove is a
// restore, and a committee says how many members may have one. Such a record votes, and answers as an unproved
// one until its member has ruled a height out. So does a resumed one. A second machine that
// runs with the same keys counts as a colluder, and so does a machine whose memory is restored too.
// guard.go is a model of its own, for the guard that keeps any number of restored members from a sealed height.
// guests.go is one for the mirrors' half of that guard.
//
// # Intents
//
// Here a member with a record votes with no intent, and one without never votes. The product's rule for intents forbids some of the
// first kind of vote, and allows some of the second. intents.go is a model of its own, which shows that none of those is a second vote.
// leases.go is one more, for a record that was copied in the midst of a vote, and it has turns and locks.
//
// # Handovers
//
// A member is one set of node keys, with a seat in a run of committees. It runs one committee's agreement at a time,
// and may go to any other, backwards too, since it can lose its lineage. Each committee has its own colluders. Once
// one has retired and some members have left it for good, other members' retired keys may leak and answer polls
// there. Votes in that committee no longer count then, and it can fork only if a quorum is left to sign a certificate.
// See handovers.go. notices.go is a model of its own, for what resumes can do to blocks and handovers.
//
// # Postmarks
//
// postmarks.go is a model of its own, with clocks. It has one committee, since only that of a slip's round can sign it.
//
// # Liveness
//
// From every state the model plays the plain way forward, with all earlier answers lost, and sees
// whether it arrives. That shows that no state is a dead end. It says nothing of how long the way takes.
package model
