package upstream

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

type holder struct {
	*x509.Certificate
	key *ecdsa.PrivateKey
}

// issue makes a certificate for an IP address, or else for an authority. With no issuer it signs itself.
func issue(name string, issuer *holder, life time.Duration) *holder {
	c := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(life), BasicConstraintsValid: true}
	if ip := net.ParseIP(name); ip != nil {
		c.IPAddresses = []net.IP{ip}
	} else {
		c.IsCA = true
	}
	h := &holder{c, chaintest.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))}
	if issuer == nil {
		issuer = h
	}
	der := chaintest.Must(x509.CreateCertificate(rand.Reader, c, issuer.Certificate, &h.key.PublicKey, issuer.key))
	h.Certificate = chaintest.Must(x509.ParseCertificate(der))
	return h
}

func TestWhichCertificatesAreAccepted(t *testing.T) {
	root := issue("root", nil, time.Hour)
	issuer := issue("issuer", root, time.Hour)
	own, namesake := issue("127.0.0.1", issuer, time.Hour), issue("issuer", nil, time.Hour)
	for name, c := range map[string]struct {
		chain []*holder
		good  bool
	}{
		"a usual chain":     {[]*holder{own, issuer}, true},
		"in another order":  {[]*holder{own, root, issuer}, true},
		"without an issuer": {[]*holder{own}, false},
		"another authority": {[]*holder{issue("127.0.0.1", namesake, time.Hour), namesake}, false},
		"another address":   {[]*holder{issue("127.0.0.2", issuer, time.Hour), issuer}, false},
		"expired":           {[]*holder{issue("127.0.0.1", issuer, -time.Hour), issuer}, false},
		// Package tls would accept these two, after a search that a hostile server can make long.
		"a namesake first": {[]*holder{own, namesake, issuer}, false},
		"too many":         {append([]*holder{own}, slices.Repeat([]*holder{issuer}, mostCertificates)...), false},
	} {
		served := tls.Certificate{PrivateKey: c.chain[0].key}
		for _, h := range c.chain {
			served.Certificate = append(served.Certificate, h.Raw)
		}
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		server.TLS = &tls.Config{Certificates: []tls.Certificate{served}}
		server.StartTLS()
		s := chaintest.Must(New(server.URL))
		config := s.http.Transport.(*http.Transport).TLSClientConfig
		config.RootCAs = x509.NewCertPool()
		config.RootCAs.AddCert(root.Certificate)
		if _, err := s.get(t.Context(), "/", 0, 0); (err == nil) != c.good {
			t.Errorf("%s: the error is %v", name, err)
		}
		server.Close()
	}
}
