package parked

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/pool"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// These are on the near side.
const OriginAddress, KeeperMetrics = "127.0.0.1:7401", "127.0.0.1:8082"

// A Stage is a cable with a beacon at its near side, and all else that a mirror there needs.
type Stage struct {
	*Cable
	Chain *spec.Chain
	// Identity is a file with the mirror's certificate and key, and Socket the path for the keeper's.
	Dir, Identity, Socket string

	truth   Book // the beacon's own stream
	stop    context.CancelFunc
	running sync.WaitGroup
}

// NewStage serves a network from its first round on.
func NewStage(dir string, network *chaintest.Network, queues int) (*Stage, error) {
	cable, err := Lay(queues)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	s := &Stage{Cable: cable, Chain: network.Chain, Dir: dir, stop: stop}
	s.Identity, s.Socket = filepath.Join(dir, "identity.pem"), filepath.Join(dir, "keeper")
	var l net.Listener
	err = errors.Join(s.certify(), s.Near.Do(func() (err error) { l, err = net.Listen("tcp", OriginAddress); return err }))
	if err != nil {
		return nil, err
	}
	s.serve(ctx, network, l)
	conn, err := s.dialNear(ctx, "tcp", OriginAddress)
	if err == nil {
		r := Reader{Book: &s.truth, Round: 1, OnEvent: func(uint64, bool) {}}
		s.running.Go(func() { _ = r.Follow(conn, 0); conn.Close() }) // an early end shows in Check
	}
	return s, err
}

// serve returns once the beacon is on time. It has whole blocks, a lookahead before their rounds, unlike package
// origin. Without those a mirror would hold each seal back, and then send it all at once.
func (s *Stage) serve(ctx context.Context, network *chaintest.Network, l net.Listener) {
	history := chaintest.Must(store.OpenWindow(s.Chain, apitest.Quiet)).Store
	openings, onTime := make(chan spec.Opening, 8), make(chan struct{})
	s.running.Go(func() {
		defer close(openings)
		for round, ahead := uint64(1), uint64(network.LookaheadMS/network.PeriodMS); ctx.Err() == nil; round++ {
			for history.Head().Sealed < network.HeightOf(network.EpochOf(round+ahead)) {
				apitest.PutSeal(network, history, history.Head().Sealed+1)
			}
			openings <- network.Open(round).Proof.Opening
		}
	})
	s.running.Go(func() {
		begin := sync.OnceFunc(func() { close(onTime) })
		for opening := range openings {
			round := history.Head().Round + 1
			if wait := time.Until(network.Due(round)); wait > 0 && round > 2 {
				begin()
			}
			delay.Sleep(ctx, time.Until(network.Due(round)))
			chaintest.Must(0, history.PutOpenings(round, opening))
		}
	})
	<-onTime
	yes := func() bool { return true }
	c := api.Config{
		Chain: s.Chain, Store: history, Pool: pool.New(s.Chain, history, nil), Listener: l, CaughtUp: yes, TakesClaims: yes,
		OnReader: func() {}, Status: func() []byte { return nil }, Evidence: func(string) []byte { return nil },
		Log: apitest.Quiet,
	}
	s.running.Go(func() { chaintest.Must(0, api.Serve(ctx, c)) })
}

// Close ends all that is on the stage.
func (s *Stage) Close() {
	s.stop()
	s.running.Wait()
	s.Cable.Close()
}

func (s *Stage) dialNear(_ context.Context, network, address string) (conn net.Conn, err error) {
	err = s.Near.Do(func() (err error) { conn, err = net.Dial(network, address); return err })
	return conn, err
}

func (s *Stage) certify() error {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{
		IPAddresses: []net.IP{net.ParseIP(Server4), net.ParseIP(Server6)}, IsCA: true, BasicConstraintsValid: true,
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(0, 3, 0),
	}
	template.Subject.CommonName = "mirror"
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	secret, _ := x509.MarshalPKCS8PrivateKey(key)
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})...)
	return errors.Join(err, os.WriteFile(s.Identity, text, 0o600))
}

// Trusting returns the settings of a client that trusts a stage's identity. It has Go's defaults otherwise.
func Trusting(identity string) (*tls.Config, error) {
	text, err := os.ReadFile(identity)
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: Server4}
	config.RootCAs.AppendCertsFromPEM(text)
	return config, err
}

// Check compares what clients have read with what the beacon has sent.
func (s *Stage) Check(texts map[Name]string) error {
	for name, text := range texts {
		truth, known := s.truth.texts.Load(name)
		for range 100 { // a mirror's stream may be a moment ahead of ours
			if !known {
				time.Sleep(s.Chain.Period() / 20)
				truth, known = s.truth.texts.Load(name)
			}
		}
		if truth != text {
			return fmt.Errorf("%w: it has %q, and the beacon's %q", ErrWrong, text, truth)
		}
	}
	return nil
}

// Figures returns the keeper's metrics by the ends of their names, or nil if it does not answer.
func (s *Stage) Figures() map[string]float64 {
	client := http.Client{Transport: &http.Transport{DialContext: s.dialNear, DisableKeepAlives: true}, Timeout: time.Minute}
	answer, err := client.Get("http://" + KeeperMetrics + "/metrics")
	if err != nil {
		return nil
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	figures := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); strings.HasPrefix(name, "tallyglass_keeper_") {
			figures[strings.TrimPrefix(name, "tallyglass_keeper_")], _ = strconv.ParseFloat(value, 64)
		}
	}
	return figures
}
