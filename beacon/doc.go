// Package beacon verifies what a Tallyglass server sends. It does no I/O. Most
// programs should use package client, which fetches answers and passes each
// of them through this package.
//
// # Trust
//
// A beacon's genesis lists its members and settings, and the hash of the genesis
// names its chain of rounds. Take that hash from a source that you trust, and
// give it to [VerifyInfo] with the body of any server's /v1/info. You need trust
// no server after that, because the [Chain] that you get accepts or refuses
// whatever they send:
//
//	chain, err := beacon.VerifyInfo(trusted, info)
//	...
//	round, err := chain.VerifyRound(answer)
//
// A genuine answer may still be to another question, so check that round.Number
// is the round that you asked for.
//
// # Changes of members
//
// Members renew their keys, join and leave, and the chain's hash stays the same. Each
// committee of members certifies the next, and those handovers are the chain's lineage.
// An answer of a committee that the Chain does not know yet gets [ErrUnknownCommittee].
// Give [Chain.VerifyLineage] the body of /v1/lineage, and try again.
//
// # How much to verify
//
// Members prepare rounds in advance, several at a time. Such a group of rounds
// is an epoch. Each check below shows more than the one before, and costs more.
//
//   - [Chain.VerifyRound] shows that over two thirds of the members fixed the
//     round's value in advance. Most readers need no more.
//   - [Chain.VerifyTranscript] also shows who contributed to the value.
//   - [Chain.VerifyShares] also shows that the round could be opened without the
//     contributors' help, so that none of them could withhold it.
//
// A round has only one value, but it can have more than one valid proof. A reader
// that needs the same bytes as every other reader also checks the round's [Seal].
//
// # Registered draws
//
// Blocks also hold organisers' claims to draws. [Chain.VerifyStamp] shows which claim,
// if any, counts for a [DrawID]. Package draw makes claims, and reads them.
//
// # Compatibility
//
// From the first release on, a later version with the same major number keeps
// every exported name and its meaning, and accepts and refuses the same answers
// of a chain that already exists. It may add names, and fields to structs. The
// text of an error may change, so test errors with [errors.Is].
//
// docs/SPEC.md in the repository defines every byte, for those who write a
// verifier of their own.
package beacon
