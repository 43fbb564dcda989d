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

// Certifier returns what certifies headers as any members of a committee would. It is safe for concurrent use.
func (n *Network) Certifier(c *spec.Committee) func(spec.Header, []int) spec.Certificate {
	var scalars []curve.Scalar
	for _, private := range n.KeysOf(c) {
		scalars = append(scalars, scalarOf(private.Certificate))
	}
	return func(h spec.Header, signers []int) spec.Certificate {
		var sum curve.Scalar
		for _, i := range signers {
			sum.Add(&sum, &scalars[i])
		}
		return signWith(c, sum, signers, spec.CertificateTag, h.Bytes())
	}
}

// signer returns what signs as the given members would together, at the cost of one signature.
func (n *Network) signer(c *spec.Committee, signers []int) func(tag string, message []byte) []byte {
	var sum curve.Scalar
	private := n.KeysOf(c)
	for _, i := range signers {
		sum.Add(&sum, new(scalarOf(private[i].Certificate)))
	}
	return func(tag string, message []byte) []byte { return signWith(c, sum, signers, tag, message) }
}

func signWith(c *spec.Committee, sum curve.Scalar, signers []int, tag string, message []byte) []byte {
	return c.NewCertificate(signers, curve.AppendG1(nil, curve.Mul1(curve.HashToG1(tag, message), sum)))
}

// A private key does not show its scalar, but its Schnorr response to the challenge 1, with the nonce 0, is just that.
func scalarOf(key *curve.Secret) curve.Scalar {
	return key.Respond(curve.SecretOf(curve.Scalar{}), *new(curve.Scalar).SetOne())
}
