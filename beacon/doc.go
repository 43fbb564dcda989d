// Package beacon verifies Tallyglass rounds. It does no I/O.
//
// Start with [ParseInfo], on the body of a server's /v1/info, and compare
// [Chain.Hash] with the hash that you trust. That hash is all the trust there
// is: any server may then hand you answers, for [Chain.VerifyRound],
// [Chain.VerifyTranscript] and [Chain.VerifyShares] to accept or refuse.
//
// There are three levels. A [Round]'s proof shows that a quorum of members
// fixed its value in advance. A [Transcript] also shows who contributed.
// [Shares] show that the round could be opened without the contributors.
//
// A Chain's Verify methods take JSON as served. For the binary forms, its Parse
// methods only decode, and its Check methods check what was decoded.
// docs/SPEC.md defines every byte.
package beacon
