package httpd_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// issue writes a new key, and a certificate for it with a serial number.
func issue(certFile, keyFile string, serial int64) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial), NotBefore: time.Now(), NotAfter: time.Now().AddDate(1, 0, 0)}
	certificate := chaintest.Must(x509.CreateCertificate(rand.Reader, template, template, public, private))
	for file, block := range map[string]*pem.Block{
		certFile: {Type: "CERTIFICATE", Bytes: certificate},
		keyFile:  {Type: "PRIVATE KEY", Bytes: chaintest.Must(x509.MarshalPKCS8PrivateKey(private))},
	} {
		chaintest.Must(0, os.WriteFile(file, pem.EncodeToMemory(block), 0o600))
	}
}

func TestARenewedCertificateIsServedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		certFile, keyFile := filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")
		issue(certFile, keyFile, 1)
		var log strings.Builder
		config := chaintest.Must(httpd.LoadTLS(certFile, keyFile, slog.New(slog.NewTextHandler(&log, nil))))
		wantServed := func(what string, serial int64) {
			near, left := net.Pipe()
			right, far := net.Pipe()
			defer left.Close()
			defer right.Close()
			go io.Copy(left, right) // as a buffer, since both ends of a handshake write at once
			go io.Copy(right, left)
			go tls.Server(far, config).Handshake()
			client := tls.Client(near, &tls.Config{InsecureSkipVerify: true})
			chaintest.Must(0, client.Handshake())
			if got := client.ConnectionState().PeerCertificates[0].SerialNumber.Int64(); got != serial {
				t.Errorf("%s: certificate %d is served, want %d", what, got, serial)
			}
		}
		registry := prometheus.NewRegistry()
		httpd.NewMetrics().Register(registry, config)
		wantDaysLeft := func(days int) {
			all := chaintest.Must(registry.Gather()) // by name, so the certificate's is last
			if got := int(all[len(all)-1].Metric[0].GetGauge().GetValue()) / 86400; got != days {
				t.Errorf("the metric gives it %d days, want %d", got, days)
			}
		}
		wantServed("at first", 1)
		issue(certFile, keyFile, 2)
		wantServed("once renewed", 2)
		issue(certFile, filepath.Join(dir, "not-moved-yet.pem"), 3)
		wantServed("halfway through a renewal", 2)
		issue(certFile, keyFile, 4)
		wantServed("renewed again", 4)
		time.Sleep(400 * 24 * time.Hour)
		wantServed("expired", 4)
		wantServed("still expired", 4)
		wantDaysLeft(366 - 400)
		issue(certFile, keyFile, 5)
		wantDaysLeft(365) // with no handshake since the renewal
		wantServed("renewed late", 5)
		if strings.Count(log.String(), "renew it") != 1 || strings.Count(log.String(), "keeping the old") != 1 {
			t.Errorf("want one warning of each kind:\n%s", &log)
		}
	})
}

func TestASessionResumesAtAnyServerWithTheSameKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		certFile, keyFile := filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")
		sessions := &tls.Config{InsecureSkipVerify: true, ServerName: "x", ClientSessionCache: tls.NewLRUClientSessionCache(1)}
		wantAtANewServer := func(what string, resumed bool) {
			config := chaintest.Must(httpd.LoadTLS(certFile, keyFile, slog.New(slog.DiscardHandler)))
			near, left := net.Pipe()
			right, far := net.Pipe()
			defer left.Close()
			defer right.Close()
			go io.Copy(left, right) // as a buffer, since both ends of a handshake write at once
			go io.Copy(right, left)
			go tls.Server(far, config).Write([]byte{1})
			client := tls.Client(near, sessions)
			chaintest.Must(client.Read(make([]byte, 1))) // which takes the ticket too
			if got := client.ConnectionState().DidResume; got != resumed {
				t.Errorf("%s: resumed is %v", what, got)
			}
		}
		issue(certFile, keyFile, 1)
		wantAtANewServer("at first", false)
		wantAtANewServer("after a restart", true)
		time.Sleep(6 * 24 * time.Hour)
		wantAtANewServer("six days later", true)
		issue(certFile, keyFile, 2)
		wantAtANewServer("with another key", false)
	})
}
