package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
)

// mostIssuers is how many of the certificates that a server sends after its own are used. Public ones need three.
const mostIssuers = 4

// transportFor returns a transport that checks a server's certificates as crypto/tls does, but for a
// bounded cost. It is for one server, since the handshake does not name an IP address.
func (c *Client) transportFor(to *url.URL) *http.Transport {
	transport := c.transport.Clone()
	if choose := transport.Proxy; choose != nil { // a dial would ask it without the port, which NO_PROXY may name
		transport.Proxy = func(*http.Request) (*url.URL, error) { return choose(&http.Request{URL: to}) }
	}
	secure := transport.TLSClientConfig
	// A proxy's certificate is not the server's, and gets the usual check.
	if proxy := proxyFor(transport, to); proxy != nil && proxy.Scheme == "https" {
		transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := transport.DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			host, _, _ := net.SplitHostPort(address)
			return tls.Client(socket, &tls.Config{RootCAs: secure.RootCAs, ServerName: host}), nil
		}
	}
	secure.InsecureSkipVerify = true // VerifyConnection does that work, also for a handshake that resumes
	secure.VerifyConnection = func(state tls.ConnectionState) error {
		chain := state.PeerCertificates
		if len(chain) == 0 {
			return errors.New("it has no certificate")
		}
		options := x509.VerifyOptions{Roots: secure.RootCAs, Intermediates: x509.NewCertPool(),
			DNSName: cmp.Or(state.ServerName, to.Hostname())}
		for _, issuer := range issuersIn(chain) {
			options.Intermediates.AddCert(issuer)
		}
		_, err := chain[0].Verify(options)
		return err
	}
	return transport
}

// issuersIn returns the first few issuers in a chain. Those of one name are tried in every order, so a
// hundred would cost a fifth of a second. Only one name may come twice, as that of a cross-signed root does.
func issuersIn(chain []*x509.Certificate) (issuers []*x509.Certificate) {
	names := map[string]bool{}
	for _, c := range chain[1:] {
		repeats := names[string(c.RawSubject)] && len(issuers) > len(names)
		if len(issuers) < mostIssuers && !repeats && !c.Equal(chain[0]) && !slices.ContainsFunc(issuers, c.Equal) {
			issuers, names[string(c.RawSubject)] = append(issuers, c), true
		}
	}
	return issuers
}
