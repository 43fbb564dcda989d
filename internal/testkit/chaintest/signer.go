package chaintest

import (
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
)

// QuorumSigner returns what certifies a header as the first q members would. It is safe for concurrent use.
func (n *Network) QuorumSigner() func(spec.Header) spec.Certificate {
	sign := n.signer(n.Committee(0), n.QuorumFrom(0))
	return func(h spec.Header) spec.Certificate { return sign(spec.CertificateTag, h.Bytes()) }
}

// signer returns what signs as the given members would together, at the cost of one signature.
func (n *Network) signer(c *spec.Committee, signers []int) func(tag string, message []byte) []byte {
	// A private key does not show its scalar, but two Schnorr responses with one
	// nonce, to the challenges 1 and 0, differ by exactly that.
	var zero, one, sum curve.Scalar
	one.SetOne()
	nonce, private := curve.NewSecret(Random(1)), n.KeysOf(c)
	for _, i := range signers {
		key := private[i].Certificate
		with, without := key.Respond(nonce, one), key.Respond(nonce, zero)
		sum.Add(&sum, with.Sub(&with, &without))
	}
	return func(tag string, message []byte) []byte {
		signature := curve.Mul1(curve.HashToG1(tag, message), sum)
		return c.NewCertificate(signers, curve.AppendG1(nil, signature))
	}
}
