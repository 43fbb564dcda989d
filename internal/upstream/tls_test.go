package upstream

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"strings"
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

// serve starts a server with a chain of certificates, and returns it with root as its only authority.
func serve(t *testing.T, root *holder, chain []*holder, handler http.HandlerFunc) *Server {
	served := tls.Certificate{PrivateKey: chain[0].key}
	for _, h := range chain {
		served.Certificate = append(served.Certificate, h.Raw)
	}
	server := httptest.NewUnstartedServer(handler)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{served}}
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	s := chaintest.Must(New(server.URL))
	config := s.http.Transport.(*http.Transport).TLSClientConfig
	config.RootCAs = x509.NewCertPool()
	config.RootCAs.AddCert(root.Certificate)
	return s
}

func TestAServerMaySendNoLongHandshakeAndFewSmallRecords(t *testing.T) {
	const size = 1 << 20
	root := issue("root", nil, time.Hour)
	own := issue("127.0.0.1", root, time.Hour)
	inPiecesOf := func(piece int) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			for sent := 0; sent < size && r.Context().Err() == nil; sent += piece {
				w.(http.Flusher).Flush()
				w.Write(make([]byte, piece))
			}
		}
	}
	for piece, good := range map[int]bool{size: true, 1 << 10: true, 16: false} {
		s := serve(t, root, []*holder{own}, inPiecesOf(piece))
		for range 3 {
			if body, err := s.get(t.Context(), "/", 0, size); (err == nil && len(body) == size) != good {
				t.Fatalf("in pieces of %d, %d bytes came, and the error %v", piece, len(body), err)
			}
		}
	}
	s := serve(t, root, []*holder{own}, func(http.ResponseWriter, *http.Request) {})
	var dialled int
	trace := &httptrace.ClientTrace{TLSHandshakeStart: func() { dialled++ }}
	for range 3 * freeRecords {
		if _, err := s.get(httptrace.WithClientTrace(t.Context(), trace), "/", 0, 0); err != nil || dialled > 1 {
			t.Fatalf("small answers take %d connections, and give the error %v", dialled, err)
		}
	}
	large := issue(strings.Repeat("x", handshakeBytes), root, time.Hour)
	if _, err := serve(t, root, []*holder{own, large}, inPiecesOf(size)).get(t.Context(), "/", 0, size); !errors.Is(err, errAllowance) {
		t.Errorf("with a large certificate, the error is %v", err)
	}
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
		s := serve(t, root, c.chain, func(http.ResponseWriter, *http.Request) {})
		if _, err := s.get(t.Context(), "/", 0, 0); (err == nil) != c.good {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}
