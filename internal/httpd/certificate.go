package httpd

import (
	"cmp"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"math"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

// LoadTLS reads a certificate chain and its key from PEM files. It reads them again for each
// handshake, so a renewal takes effect at once. For a crowd it does so only ten times a second.
func LoadTLS(certFile, keyFile string, log *slog.Logger) (*tls.Config, error) {
	f := &certificateFiles{certFile: certFile, keyFile: keyFile, log: log, looks: rate.NewLimiter(10, 20)}
	if err := f.refresh(); err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetConfigForClient: f.config}, nil
}

// certificateLife tells how long the certificate that a new client would be given is valid for.
func certificateLife(config *tls.Config) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tallyglass_tls_certificate_expires_in_seconds",
		Help: "How long the certificate that is served is still valid; +Inf without TLS.",
	}, func() float64 {
		served := config
		if config == nil {
			return math.Inf(1)
		} else if config.GetConfigForClient != nil {
			served, _ = config.GetConfigForClient(nil) // that of LoadTLS needs no hello, and cannot fail
		}
		leaf, err := x509.ParseCertificate(served.Certificates[0].Certificate[0])
		if err != nil {
			return 0 // no client would take it
		}
		return time.Until(leaf.NotAfter).Seconds()
	})
}

type certificateFiles struct {
	certFile, keyFile string
	log               *slog.Logger
	looks             *rate.Limiter

	mu      sync.Mutex
	seen    certificateState // at the last refresh, whether or not that worked
	current *tls.Config
}

// A certificateState is all that a configuration is made from. The day chooses the ticket keys.
type certificateState struct{ cert, key, day string }

func (f *certificateFiles) config(*tls.ClientHelloInfo) (*tls.Config, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.looks.Allow() {
		return f.current, nil
	}
	if err := f.refresh(); err != nil { // as when only one of the two files has been replaced so far
		f.log.Warn("cannot read the certificate again; keeping the old one", "error", err)
	}
	return f.current, nil
}

// refresh does nothing if nothing has changed, so it reports each trouble once a day.
func (f *certificateFiles) refresh() error {
	cert, errCert := os.ReadFile(f.certFile)
	key, errKey := os.ReadFile(f.keyFile)
	state := certificateState{string(cert), string(key), time.Now().UTC().Format(time.DateOnly)}
	if state == f.seen {
		return nil
	}
	f.seen = state
	certificate, err := PairWithAny(cert, key)
	if err != nil {
		return cmp.Or(errCert, errKey, err)
	}
	if leaf := certificate.Leaf; leaf != nil && time.Until(leaf.NotAfter) < leaf.NotAfter.Sub(leaf.NotBefore)/6 {
		f.log.Warn("the TLS certificate is near its end, or past it; renew it", "file", f.certFile, "expires", leaf.NotAfter)
	}
	config, err := newTLSConfig(certificate)
	if err == nil {
		f.current = config
	}
	return err
}

// PairWithAny finds a certificate's key among several. In the middle of a renewal, the file has the old and the new.
func PairWithAny(cert, keys []byte) (tls.Certificate, error) {
	for block, rest := pem.Decode(keys); block != nil; block, rest = pem.Decode(rest) {
		if pair, err := tls.X509KeyPair(cert, pem.EncodeToMemory(block)); err == nil {
			return pair, nil
		}
	}
	return tls.X509KeyPair(cert, keys) // which says what is wrong
}

func newTLSConfig(certificate tls.Certificate) (*tls.Config, error) {
	tickets, err := ticketKeys(certificate, time.Now())
	if err != nil {
		return nil, err
	}
	config := &tls.Config{
		Certificates: []tls.Certificate{certificate},
		MinVersion:   tls.VersionTLS12,
		NextProtos:   []string{"http/1.1"},
		// No post-quantum exchange. It would keep public data secret, and make each handshake dearer.
		CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384},
		// A round in one record and one write, even on a new connection.
		DynamicRecordSizingDisabled: true,
	}
	config.SetSessionTicketKeys(tickets)
	return config, nil
}

// ticketKeys returns the keys that seal session tickets: today's, and those of the
// week before, which is as long as a ticket lasts, and tomorrow's, for a clock that is ahead.
//
// They come from the certificate's key, so a client can resume after a restart, and at
// any server with the same key. Whoever has that key can pose as the server anyway.
func ticketKeys(certificate tls.Certificate, now time.Time) ([][32]byte, error) {
	secret, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return nil, err
	}
	var keys [][32]byte
	for _, days := range []int{0, -1, 1, -2, -3, -4, -5, -6, -7} {
		day := now.UTC().AddDate(0, 0, days).Format(time.DateOnly)
		key, err := hkdf.Key(sha256.New, secret, nil, "tallyglass session tickets "+day, 32)
		if err != nil {
			return nil, fmt.Errorf("deriving a key for session tickets: %w", err)
		}
		keys = append(keys, [32]byte(key))
	}
	return keys, nil
}
