package tlstest

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/big"
)

const costlyBits = 8192 // the largest RSA key that crypto/tls takes

// CostlyCertificate returns a certificate that costs nothing to sign with, and about 4 ms to refute.
// It names the largest RSA key with the largest exponent, and its signatures are noise.
func CostlyCertificate() tls.Certificate {
	modulus := new(big.Int).SetBytes(noise(costlyBits / 8))
	modulus.SetBit(modulus, 0, 1).SetBit(modulus, costlyBits-1, 1) // nobody knows its factors, and nobody need
	signer := falseSigner{&rsa.PublicKey{N: modulus, E: 1<<31 - 1}}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	issuer := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	der, err := x509.CreateCertificate(rand.Reader, template, template, signer.key, issuer)
	if err != nil {
		panic(err)
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: signer}
}

type falseSigner struct{ key *rsa.PublicKey }

func (s falseSigner) Public() crypto.PublicKey { return s.key }

func (s falseSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return noise(s.key.Size()), nil
}

// noise begins with a zero, so that as a number it is below the modulus.
func noise(size int) []byte {
	b := make([]byte, size)
	rand.Read(b[1:])
	return b
}
