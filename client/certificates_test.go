package client_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// An issued is a server's chain of certificates, before it is signed. Each is issued by the next, and the last by a root.
type issued struct {
	issuers []string
	host    string
	curve   elliptic.Curve // of the issuers' keys
	expires time.Time
}

func (i issued) sign() (chain tls.Certificate, root *x509.Certificate) {
	var parent *x509.Certificate
	var parentKey *ecdsa.PrivateKey
	for at, name := range slices.Concat([]string{"root"}, i.issuers, []string{"server"}) {
		c := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name},
			NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
		curve := i.curve
		if name == "server" {
			c.DNSNames, c.NotAfter, c.IsCA, curve = []string{i.host}, i.expires, false, elliptic.P256()
		}
		key := chaintest.Must(ecdsa.GenerateKey(curve, rand.Reader))
		if at == 0 {
			parent, parentKey = c, key
		}
		signed := chaintest.Must(x509.CreateCertificate(rand.Reader, c, parent, &key.PublicKey, parentKey))
		parent, parentKey = chaintest.Must(x509.ParseCertificate(signed)), key
		if at == 0 {
			root = parent
		} else {
			chain = tls.Certificate{Certificate: slices.Insert(chain.Certificate, 0, signed), PrivateKey: key}
		}
	}
	return chain, root
}

// The client checks certificates itself, to bound the cost. It must be as strict as crypto/tls.
func TestOnlyATrueAndCheapChainOfCertificatesIsAccepted(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*issued)
		refusal string
	}{
		"a usual one":       {func(*issued) {}, ""},
		"the longest":       {func(i *issued) { i.issuers, i.curve = []string{"a", "b", "c", "c"}, elliptic.P384() }, ""},
		"for another host":  {func(i *issued) { i.host = "1.example.com" }, "not 0.example.com"},
		"with escape codes": {func(i *issued) { i.host = "\x1b[2Jvalid" }, "?[2Jvalid"},
		"an expired one":    {func(i *issued) { i.expires = time.Now().Add(-time.Second) }, "expired"},
		"of another root":   {func(*issued) {}, "unknown authority"},
		"too long":          {func(i *issued) { i.issuers = []string{"a", "b", "c", "d", "e"} }, "unknown authority"},
		"with large keys":   {func(i *issued) { i.curve = elliptic.P521() }, ""},
		"of one name":       {func(i *issued) { i.issuers = []string{"a", "a", "a"} }, "unknown authority"},
		"sent three times":  {func(*issued) {}, ""},
	} {
		bubble(t, name, func(t *testing.T) {
			advanceTo(1)
			plan := issued{[]string{"a"}, "0.example.com", elliptic.P256(), time.Now().Add(time.Hour)}
			test.change(&plan)
			chain, root := plan.sign()
			if name == "of another root" {
				_, root = plan.sign()
			} else if name == "sent three times" {
				chain.Certificate = slices.Repeat(chain.Certificate, 3)
			}
			all := startMirrors(t, 1, honest, func(s *httptest.Server) { s.TLS.Certificates = []tls.Certificate{chain} })
			_, err := all.client(client.AdjustTransport(func(transport *http.Transport) {
				transport.TLSClientConfig.RootCAs = x509.NewCertPool()
				transport.TLSClientConfig.RootCAs.AddCert(root)
			})).Get(t.Context(), 1)
			if (err == nil) != (test.refusal == "") || !strings.Contains(fmt.Sprint(err), test.refusal) {
				t.Errorf("got %q", err)
			}
		})
	}
}

// A handshake does not name an IP address, so the proxy's certificate could be taken for the server's.
func TestAProxyThatIsNamedByItsAddressIsCheckedAsItself(t *testing.T) {
	for host, refusal := range map[string]string{"mirror.test": "", "another.test": "not mirror.test"} {
		chain, root := issued{nil, host, elliptic.P256(), time.Now().Add(time.Hour)}.sign()
		mirror := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Write(network().Info())
		}))
		mirror.TLS = &tls.Config{Certificates: []tls.Certificate{chain}}
		mirror.StartTLS()
		defer mirror.Close()
		proxy := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			far := chaintest.Must(net.Dial("tcp", mirror.Listener.Addr().String()))
			defer far.Close()
			near, _, _ := w.(http.Hijacker).Hijack()
			defer near.Close()
			io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
			go io.Copy(far, near)
			io.Copy(near, far)
		}))
		defer proxy.Close()
		dial := func(roots ...*x509.Certificate) error {
			return errorOf(client.Dial(t.Context(), reader().Hash(), []string{"https://mirror.test"},
				client.AdjustTransport(func(transport *http.Transport) {
					transport.Proxy = http.ProxyURL(chaintest.Must(url.Parse(proxy.URL)))
					transport.TLSClientConfig.RootCAs = x509.NewCertPool()
					for _, root := range roots {
						transport.TLSClientConfig.RootCAs.AddCert(root)
					}
				})))
		}
		err := dial(root, proxy.Certificate())
		if (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("with a certificate for %s, got %v", host, err)
		}
		if err := dial(root); !strings.Contains(fmt.Sprint(err), "unknown authority") {
			t.Errorf("with a proxy of another root, got %v", err)
		}
	}
}

// The body of a 101 is the bare connection, and no context ends a read from it.
func TestAServerThatSwitchesProtocolsHoldsNothing(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		closed := make(chan struct{})
		all := startMirrors(t, 1, nil, func(s *httptest.Server) {
			s.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				conn, _, _ := w.(http.Hijacker).Hijack()
				defer conn.Close()
				io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: x\r\n\r\n")
				conn.SetReadDeadline(time.Now().Add(10 * time.Second))
				if _, err := conn.Read(make([]byte, 1)); err == io.EOF {
					close(closed)
				}
			})
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := all.client().Get(ctx, 1); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
		select {
		case <-closed:
		case <-ctx.Done():
			t.Error("the connection was left open")
		}
	})
}
