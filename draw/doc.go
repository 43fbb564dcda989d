// Package draw turns a round of the beacon into winners, a sample, an order, a
// bracket, integers or lottery drums, in a way that a loser can check. It does
// no networking.
//
// A registered draw has one [beacon.DrawID], which [Organiser.ID] gives before
// there is a list, so that tickets can print it. [Organiser.Plan] binds the list
// into a [Plan], and [Organiser.Sign] gives the claim that package client sends
// to the chain, which answers with a stamp. Once the stamp's round is out,
// [Plan.Run] gives a [Receipt]. Anybody can [Verify] that offline, by the ID.
// If no receipt is published, [ReadStamp] and [Claim.Outcome] give the result.
//
// [Organiser.Announce] gives an ID that the chain dates, for a lotto whose bets come after its closing time.
//
// Registering takes minutes. [Commit] makes a plan that is drawn within seconds,
// but its organiser must publish [Plan.Hash] before the round, and only that one.
//
// [Plan.Prove] shows one entrant that they are on a list that stays private,
// and [Plan.Hide] gives one file with which all can check such a draw.
//
// Every method is exactly uniform, and plans that differ in anything, if only
// the title, draw independently from the same round.
//
// An organiser can make any number of plans and IDs. So [Verify] accepts no receipt
// without the ID or the hash that was announced. docs/DRAWS.md says what a receipt
// then proves, and defines every byte.
//
// A refused document wraps [beacon.ErrMalformed] or [beacon.ErrInvalid].
package draw
