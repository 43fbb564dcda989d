package mesh

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/version"
)

// certificate wraps a link key for TLS. Nothing in it but the key is looked at.
func certificate(key ed25519.PrivateKey) (tls.Certificate, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// Protocol is the name by which TLS binds a connection to this version, chain and lane.
func Protocol(c *spec.Chain, lane Lane) string {
	return fmt.Sprintf("tallyglass/%d/%v/%d", version.Wire, c.Hash(), lane)
}

func baseConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		// A message is of use only when whole, so small first records would gain nothing.
		DynamicRecordSizingDisabled: true,
		// Nothing on a link stays secret, so the dearer post-quantum exchange would protect nothing.
		CurvePreferences: []tls.CurveID{tls.X25519},
		// The committees are the authority, in VerifyConnection, and not a CA.
		InsecureSkipVerify: true,
		VerifyConnection:   requireEd25519,
	}
}

var errKindOfKey = errors.New("the other end's key is not Ed25519")

// requireEd25519 runs before TLS checks the other end's signature. A stranger could otherwise
// name a huge RSA key, and have a member spend 4 ms on finding that its signature is noise.
func requireEd25519(state tls.ConnectionState) error {
	if _, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); !ok {
		return errKindOfKey
	}
	return nil
}

// ServerName is how a caller says which of the other end's link keys it wants to hear from.
func ServerName(key ed25519.PublicKey) string { return fmt.Sprintf("key-%x", []byte(key[:16])) }

// isNamed reports whether a caller that gave a server name wants this end of the link. No name fits any.
func (p *peer) isNamed(name string) bool { return name == "" || name == p.ownName }

func (m *Mesh) clientConfig(p *peer, offered ...Lane) *tls.Config {
	config := baseConfig()
	config.Certificates, config.ServerName = []tls.Certificate{*p.identity}, ServerName(p.Key)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		key, _, err := m.otherEnd(state)
		if err == nil && !key.Equal(p.Key) {
			err = fmt.Errorf("the key that answers there is not %s's", p.Name)
		}
		return err
	}
	for _, lane := range offered {
		config.NextProtos = append(config.NextProtos, Protocol(m.Chain, lane))
	}
	config.NextProtos = append(config.NextProtos, introduction)
	return config
}

func (m *Mesh) serverConfig() *tls.Config {
	config := baseConfig()
	config.NextProtos = []string{Protocol(m.Chain, Fast), Protocol(m.Chain, Bulk), CallProtocol(m.Chain), introduction}
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if p := m.table.Load().find(func(p *peer) bool { return p.isNamed(hello.ServerName) }); p != nil {
			return p.identity, nil
		}
		return &m.nameless, nil
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol == CallProtocol(m.Chain) {
			return requireEd25519(state)
		}
		_, _, err := m.identify(state)
		return err
	}
	return config
}

// otherEnd returns the key that the other end has proved, and the lane. That is noLane for an introduction.
func (m *Mesh) otherEnd(state tls.ConnectionState) (key ed25519.PublicKey, lane Lane, err error) {
	for lane < lanes && Protocol(m.Chain, lane) != state.NegotiatedProtocol {
		lane++
	}
	if (lane == noLane && state.NegotiatedProtocol != introduction) || len(state.PeerCertificates) == 0 {
		return nil, 0, errors.New("the peer speaks another protocol")
	}
	key, _ = state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key, lane, nil
}

// identify returns the peer that has dialled.
func (m *Mesh) identify(state tls.ConnectionState) (*peer, Lane, error) {
	key, lane, err := m.otherEnd(state)
	if err != nil {
		return nil, 0, err
	}
	p := m.table.Load().find(func(p *peer) bool { return p.isNamed(state.ServerName) && key.Equal(p.Key) })
	switch {
	case p == nil:
		return nil, 0, errors.New("the peer is not a member")
	case !p.Accepts && lane != noLane:
		return nil, 0, fmt.Errorf("the key is %s's, who was not expected here", p.Name)
	}
	return p, lane, nil
}
