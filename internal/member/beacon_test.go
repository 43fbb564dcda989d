package member_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A beacon is whole members in one process, with real keys on real disks, and their operators.
type beacon struct {
	t         *testing.T
	chain     *spec.Chain // as an operator knows it
	operators map[string]ed25519.PrivateKey

	mu        sync.Mutex
	addresses map[string]string
}

// A machine is one computer. Its operator may have others, and so may a thief.
type machine struct {
	*beacon
	name, keys, data, listen, http, metrics string
	// adjust, if set, changes its settings at each start.
	adjust func(*member.Config)
	log    lockedBuffer
	// knows lists the names in its peers file. Nil means all.
	knows []string
	stop  func()
	ended chan struct{}
}

// newBeacon starts the members b, d, f and h, with a block every 8 rounds.
func newBeacon(t *testing.T, adjust ...func(*machine)) (b *beacon, machines []*machine) {
	if testing.Short() {
		t.Skip("it runs whole members for hundreds of rounds")
	}
	b = &beacon{t: t, operators: map[string]ed25519.PrivateKey{}, addresses: map[string]string{}}
	var cards []keyfolder.Card
	for _, name := range []string{"b", "d", "f", "h"} {
		m := b.newMachine(name)
		machines, cards = append(machines, m), append(cards, chaintest.Must(keyfolder.LoadCard(keyfolder.CardPath(m.keys))))
		b.operators[name] = chaintest.Must(keyfolder.LoadOperatorKey(keyfolder.OperatorPath(m.keys)))
	}
	p := spec.Params{
		StartMS: time.Now().UnixMilli() + 1000, PeriodMS: 80, RoundsPerEpoch: 2, EpochsPerBlock: 4, LookaheadMS: 2400, TimeoutMS: 300,
	}
	chain, _, err := ceremony.Assemble(chaintest.Must(schedule.Derive(p, 4)).Params, cards)
	b.chain = chaintest.Must(chain, err)
	for _, m := range machines {
		for _, f := range adjust {
			f(m)
		}
		m.start()
	}
	return b, machines
}

// lastingAddress is one that no outgoing connection takes while its machine is down, if the system allows that.
func lastingAddress() string {
	var host [3]byte
	rand.Read(host[:])
	l, err := bubble.Listen(fmt.Sprintf("127.%d.%d.%d:0", 1+host[0]%200, host[1], 1+host[2]%200))
	if err != nil {
		return freeAddress()
	}
	defer l.Close()
	return l.Addr().String()
}

// newMachine makes keys, and gives the name the machine's address.
func (b *beacon) newMachine(name string) *machine {
	m := &machine{beacon: b, name: name, keys: b.t.TempDir(), data: b.t.TempDir(), listen: lastingAddress(), http: lastingAddress()}
	m.metrics = lastingAddress()
	chaintest.Must(keyfolder.Keygen(m.keys, name, m.listen))
	b.mu.Lock()
	defer b.mu.Unlock()
	b.addresses[name] = m.listen
	return m
}

func (m *machine) contacts() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.knows != nil {
		return m.knows
	}
	return slices.Sorted(maps.Keys(m.addresses))
}

func (m *machine) dial(ctx context.Context, name string) (net.Conn, error) {
	if !slices.Contains(m.contacts(), name) {
		return nil, net.ErrClosed
	}
	m.mu.Lock()
	address := m.addresses[name]
	m.mu.Unlock()
	return bubble.Dial(ctx, "tcp", address)
}

func (m *machine) start() {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	m.ended, m.stop = ended, func() { cancel(); <-ended }
	m.t.Cleanup(m.stop)
	cfg := member.Config{
		Chain: m.chain.AtGenesis(), Record: keyfolder.RecordPath(m.keys), Dir: m.data, Listen: m.listen,
		HTTP: "127.0.0.1:0", Reserved: m.http, Dial: m.dial, Contacts: m.contacts,
		Metrics: m.metrics, Log: slog.New(slog.NewTextHandler(io.MultiWriter(m.t.Output(), &m.log), nil)).With("machine", m.name),
	}
	if m.adjust != nil {
		m.adjust(&cfg)
	}
	go func() {
		defer close(ended)
		if err := run(ctx, cfg); err != nil {
			m.t.Errorf("%s: %v", m.name, err)
		}
	}()
}

// run is [member.Run] on either clock.
func run(ctx context.Context, cfg member.Config) error {
	if bubble.Inside() {
		return member.RunAsGuest(ctx, cfg, bubble.Listen)
	}
	return member.Run(ctx, cfg)
}

const patience = 90 * time.Second

func (b *beacon) until(what string, done func() bool) {
	b.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("it never happened that %s", what)
		}
	}
}

func (m *machine) get(path string) []byte {
	r, err := bubble.Client.Get("http://" + m.http + path)
	if err != nil {
		return nil
	}
	defer r.Body.Close()
	if body, err := io.ReadAll(r.Body); err == nil && r.StatusCode == http.StatusOK {
		return body
	}
	return nil
}

func (m *machine) status() status.Report {
	r, _ := status.Parse(m.get("/v1/status"))
	return r
}

// awaitCommittee waits until the machine has stored a committee, and tells the operators of it.
func (m *machine) awaitCommittee(number uint64) *spec.Committee {
	m.t.Helper()
	m.until(fmt.Sprintf("%s knew committee %d", m.name, number), func() bool {
		known := m.chain.AtGenesis()
		if store.LoadLineage(filepath.Join(m.data, "store"), known) != nil || known.Committee(number) == nil {
			return false
		}
		for _, h := range known.Handovers(1) {
			chaintest.Must(h, m.chain.Extend(h))
		}
		return true
	})
	return m.chain.Committee(number)
}

// wantRounds waits until all the machines serve the same valid bytes for each round from first through last.
func (b *beacon) wantRounds(first, last uint64, machines ...*machine) {
	b.t.Helper()
	for round := first; round <= last; round++ {
		var agreed []byte
		for _, m := range machines {
			var body []byte
			b.until(fmt.Sprintf("%s served round %d", m.name, round), func() bool {
				body = m.get(fmt.Sprintf("/v1/rounds/%d", round))
				return body != nil
			})
			if agreed != nil && !bytes.Equal(agreed, body) {
				b.t.Fatalf("round %d has two forms", round)
			}
			agreed = body
		}
		if _, err := b.chain.VerifyRound(agreed); err != nil {
			b.t.Fatalf("round %d: %v", round, err)
		}
	}
}

// followTo waits for a round that is many blocks away, and fails if the machine's rounds stop on the way.
// How long all those blocks take together depends on the cores that the test gets.
func (m *machine) followTo(round uint64) {
	m.t.Helper()
	for next := m.status().Round + 1; next <= round; next++ {
		m.until(fmt.Sprintf("%s reached round %d", m.name, next), func() bool { return m.status().Round >= next })
	}
}

// wantNewBlocks waits for rounds whose blocks are yet to be made.
func (b *beacon) wantNewBlocks(machines ...*machine) {
	b.t.Helper()
	var r status.Report
	b.until("a status came", func() bool { r = machines[0].status(); return r.SealedRound > 0 })
	b.wantRounds(r.SealedRound+24, r.SealedRound+25, machines...)
}

func (m *machine) handIn(file string, request []byte) {
	chaintest.Must(0, os.MkdirAll(keyfolder.RequestsPath(m.keys), 0o700))
	chaintest.Must(0, os.WriteFile(filepath.Join(keyfolder.RequestsPath(m.keys), file+".json"), request, 0o600))
}

// renew makes new keys beside the machine's others, and hands in their renewal. It returns their folder.
func (m *machine) renew(level uint8) string {
	folder := filepath.Join(keyfolder.RenewedPath(m.keys), fmt.Sprint(level))
	chaintest.Must(keyfolder.Keygen(folder, m.name, m.listen))
	m.handInRenewal(chaintest.Must(keyfolder.LoadKeys(folder)), level)
	return folder
}

func (m *machine) handInRenewal(k *keys.Private, level uint8) {
	operator := m.operators[m.name]
	r := spec.Renewal{Chain: m.chain.Hash(), Member: k.Seat(m.chain.Hash(), m.name, spec.KeyVersion{Level: level}, operator, rand.Reader)}
	r.Sign(operator)
	m.handIn(fmt.Sprint("renewal-", level), r.JSON())
}

// move has every operator approve the next motion, with these newcomers, and hands it in.
func (m *machine) move(motion spec.Motion, newcomers ...*machine) {
	c := m.chain.Newest()
	motion.Chain, motion.Number, motion.LastRound = m.chain.Hash(), c.Motions+1, c.LastRound()
	for _, n := range newcomers {
		m.operators[n.name] = chaintest.Must(keyfolder.LoadOperatorKey(keyfolder.OperatorPath(n.keys)))
		k := chaintest.Must(keyfolder.LoadKeys(n.keys))
		motion.Add = append(motion.Add, k.Seat(m.chain.Hash(), n.name, spec.KeyVersion{}, m.operators[n.name], rand.Reader))
	}
	for _, operator := range m.operators {
		motion.Approve(operator)
	}
	m.handIn(fmt.Sprint("motion-", motion.Number), motion.JSON())
}

func hasKeys(folder string) bool {
	_, err := os.Stat(keyfolder.SeedPath(folder))
	return err == nil
}

func firstRound(c *spec.Committee) uint64 { return c.FirstRound(c.Since) }
