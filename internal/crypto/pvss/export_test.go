package pvss

// VerifyProof is [VerifyProofs] for one sharing.
func (s Sharing) VerifyProof(context, proof []byte) error {
	return VerifyProofs([]Claim{{s, context, proof}})[0]
}
