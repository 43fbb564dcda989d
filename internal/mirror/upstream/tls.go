package upstream

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"tallyglass.example/tallyglass/internal/spec"
)

// mostCertificates leaves room for a server's own, and for twice the issuers that public authorities use.
const mostCertificates = 6

// tlsConfig checks a server's certificate as package tls would, but at a bounded cost. Left alone, that tries
// a hundred signatures if a server sends as many issuers of one name. Each handshake then costs a fifth of
// a second, so 39 upstreams could keep all of a mirror's cores busy. Here each name has only one issuer.
func tlsConfig(host string) *tls.Config {
	config := &tls.Config{InsecureSkipVerify: true} // since VerifyConnection does it
	config.VerifyConnection = func(state tls.ConnectionState) error {
		sent := state.PeerCertificates
		if len(sent) > mostCertificates {
			return fmt.Errorf("%w handshake: it has %d certificates", spec.ErrMalformed, len(sent))
		}
		issuers, named := x509.NewCertPool(), map[string]bool{}
		for _, c := range sent[1:] {
			if !named[string(c.RawSubject)] {
				issuers.AddCert(c)
			}
			named[string(c.RawSubject)] = true
		}
		// The state names a proxy if there is one, but never an IP address.
		name := cmp.Or(state.ServerName, host)
		_, err := sent[0].Verify(x509.VerifyOptions{DNSName: name, Roots: config.RootCAs, Intermediates: issuers})
		if err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: sent, Err: err}
		}
		return nil
	}
	return config
}
