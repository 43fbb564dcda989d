package client

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
)

// longestChain is the most certificates that a server may send. Public authorities need four.
const longestChain = 5

// transportFor returns a transport that checks a server's certificates as crypto/tls does, but first refuses
// those that would be costly to check. It is for one server, since the handshake does not name an IP address.
func (p *pool) transportFor(to *url.URL) *http.Transport {
	transport := p.transport.Clone()
	secure := transport.TLSClientConfig
	secure.InsecureSkipVerify = true // VerifyConnection does that work, also for a handshake that resumes
	secure.VerifyConnection = func(state tls.ConnectionState) error {
		chain := state.PeerCertificates
		if len(chain) == 0 || len(chain) > longestChain || slices.ContainsFunc(chain, isCostly) {
			return errors.New("its certificates are too many, or their keys too large")
		}
		if hasThreeOfAName(chain) {
			return errors.New("too many of its certificates have one name")
		}
		options := x509.VerifyOptions{Roots: secure.RootCAs, Intermediates: x509.NewCertPool(),
			DNSName: cmp.Or(state.ServerName, to.Hostname())}
		for _, issuer := range chain[1:] {
			options.Intermediates.AddCert(issuer)
		}
		_, err := chain[0].Verify(options)
		return err
	}
	return transport
}

// hasThreeOfAName finds issuers that would all be tried in every order. A root that is signed twice makes two.
func hasThreeOfAName(chain []*x509.Certificate) bool {
	named := map[string]int{}
	for _, c := range chain {
		named[string(c.RawSubject)]++
	}
	return slices.Max(slices.Collect(maps.Values(named))) >= 3
}

// isCostly reports whether a key is larger than those of public authorities.
func isCostly(c *x509.Certificate) bool {
	switch key := c.PublicKey.(type) {
	case *rsa.PublicKey:
		return key.N.BitLen() > 4096 || key.E > 65537
	case *ecdsa.PublicKey:
		return key.Params().BitSize > 384
	}
	return false
}
