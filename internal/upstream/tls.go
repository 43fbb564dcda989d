package upstream

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http/httptrace"
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/dial"
)

// A server can make package tls do work that no limit on an answer sees, and a mirror has 39 that may try.
const (
	mostCertificates = 6        // its own, and twice the issuers that public authorities use
	handshakeBytes   = 16 << 10 // a post-quantum key and four large certificates have about 10 KiB
	// A record may do nothing but change keys. So an answer may have only a few, and one more for so many bytes.
	freeRecords, recordBytes = 32, 512
)

var errAllowance = fmt.Errorf("%w TLS: the handshake is too long, or the records are too many", spec.ErrMalformed)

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

// A meteredConn is what lies under TLS. It fails once its server has sent more than it is allowed.
type meteredConn struct {
	net.Conn
	requests atomic.Int64 // that have been sent on it

	answering int64 // the request to which the following belong, or 0 for the handshake
	bytes     int
	records   httpd.RecordCounter
}

func metered(open dial.Func) dial.Func {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := open(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &meteredConn{Conn: conn}, nil
	}
}

func (c *meteredConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if requests := c.requests.Load(); requests != c.answering {
		c.answering, c.bytes, c.records.Count = requests, 0, 0
	}
	c.bytes += n
	c.records.Scan(b[:n])
	if (c.answering == 0 && c.bytes > handshakeBytes) || c.records.Count > freeRecords+c.bytes/recordBytes {
		return 0, errAllowance
	}
	return n, err
}

// withAllowance has a request tell its connection that a new answer may come.
func withAllowance(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		conn := got.Conn
		for secure, ok := conn.(*tls.Conn); ok; secure, ok = conn.(*tls.Conn) { // twice, through a proxy
			conn = secure.NetConn()
		}
		if c, ok := conn.(*meteredConn); ok {
			c.requests.Add(1)
		}
	}})
}
