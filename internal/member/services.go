package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member/addresses"
	"tallyglass.example/tallyglass/internal/member/changes"
	"tallyglass.example/tallyglass/internal/member/evidence"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/monitor"
	"tallyglass.example/tallyglass/internal/member/order"
	"tallyglass.example/tallyglass/internal/member/parts"
	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/inbox"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/roster"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/postmark"
	"tallyglass.example/tallyglass/internal/member/reveal"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/member/upgrade"
	"tallyglass.example/tallyglass/internal/phases"
	"tallyglass.example/tallyglass/internal/pool"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/sys/version"
)

// A Transport carries a member's messages, and tells its status about the links.
// Its numbers are those of peers, which package roster explains.
type Transport interface {
	wire.Network
	// SetPeers says who the peers are from now on. Messages to or from any others are dropped.
	SetPeers(map[int]mesh.Peer, mesh.Sizes) error
	// Call has the member with a name answer a message, through [Services.Answer]. It needs no link.
	Call(ctx context.Context, name string, m wire.Message) (wire.Message, error)
	// LinkedAt returns when the present link to a peer came up, or the zero time.
	LinkedAt(peer int) time.Time
	// Refused returns why a peer's link was last turned away, or nil.
	Refused(peer int) error
	// Refund pays a peer back for the bytes of an answer that was wanted, and has been verified.
	Refund(peer, size int)
}

// Services are all of a member that needs no socket: agreement, reveal,
// fetching and status, wired to each other and to the disk.
type Services struct {
	Config
	// Deliver takes the messages that the transport brings.
	Deliver Receiver

	transport Transport
	out       wire.Network // the transport, as the services use it
	roster    *roster.Roster
	lock      *flock.Flock
	store     *store.Store
	changes   *changes.Service
	pool      *pool.Pool // belongs to no committee, so claims wait through a handover
	reveal    *reveal.Service
	parts     *parts.Service
	postmarks *postmark.Service
	fetcher   *fetch.Fetcher
	history   *historyPeers
	monitor   *monitor.Monitor
	notes     *phases.Notes
	evidence  *evidence.Store
	addresses *addresses.Service // nil without a book
	upgrades  *upgrade.Tracker

	agreement atomic.Pointer[agreement] // nil unless the member has a seat at the next height
	counts    order.Counts              // of all agreements
	guard     *order.Guard              // likewise
	keepsKeys atomic.Bool               // the last look found spent keys that wait for witnesses

	hearings *fetch.Hearings
	oldLinks oldLinks
	agreed   atomic.Pointer[spec.Epoch] // the first of the last agreed block that has needed a hearing
	machines sync.Map                   // by name; see [Services.machineOf]

	// handsOnUntil is the round until which a leaver keeps its keys, and the links of handsOnIn. See [handOnFor].
	handsOnUntil atomic.Uint64

	// For the goroutine that follows the committees.
	keyFolder    keyFolder
	handsOnIn    []*roster.Seat
	linkedSeats  []*roster.Seat
	linkedNewest *spec.Committee
	leaverCalls  uint64    // made so far
	toldOfKept   time.Time // when the log last said that spent keys are kept
}

// OpenServices takes hold of a member's files. It ignores what cfg says of
// sockets, and does not use the transport until the services are run.
func OpenServices(cfg Config, transport Transport) (*Services, error) {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.Order == nil {
		cfg.Order = func(height uint64, seed []byte) schedule.Order {
			return schedule.OfCommittee(cfg.Chain.CommitteeOfHeight(height)).Order(seed)
		}
	}
	cfg.Seed = cmp.Or(cfg.Seed, mathrand.Uint64())
	s := &Services{Config: cfg, transport: transport, roster: roster.New()}
	s.lock = flock.New(filepath.Dir(cfg.Record), flock.SetFlag(os.O_RDONLY)) // a file for the lock could be damaged
	if err := s.loadKeys(); err != nil {
		return nil, err
	}
	if err := s.openFiles(); err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	if err := s.build(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Services) loadKeys() error {
	dir := filepath.Dir(s.Record)
	s.keyFolder = keyFolder{dir: dir, loaded: map[string]bool{}, complaints: map[string]bool{}}
	if s.Keys != nil {
		s.roster.Add(keys.Set{Private: s.Keys, Record: s.Record})
		s.keyFolder.loaded[dir], s.Keys = true, nil // the roster alone holds them, so that it can forget them
	}
	if err := s.takeUpNewKeys(); err != nil {
		return err
	}
	if len(s.roster.Sets()) == 0 {
		return fmt.Errorf("%s holds no keys; a member that has left erases them, and is not to be started again; "+
			"otherwise name the folder that \"tallyglass keygen\" made", dir)
	}
	// The store keeps files beside the record, and would take those of another release for damaged ones.
	for _, set := range s.roster.Sets() {
		if _, err := signstate.Load(set.Record); errors.Is(err, signstate.ErrVersion) {
			return fmt.Errorf("%s: %w", set.Record, err)
		} else if durable.IsUnreadable(err) {
			return err
		}
	}
	return nil
}

func (s *Services) openFiles() error {
	// Two members on one record would each trust their own copy of it, and sign twice.
	held, err := s.lock.TryLock()
	if err != nil {
		return fmt.Errorf("locking the signing record: %w", cmp.Or(durable.Judge(s.lock.Path(), err), err))
	}
	if !held {
		return fmt.Errorf("a member is already running on the keys in %s; stop it first", filepath.Dir(s.Record))
	}
	if err := version.ClaimDir(s.Dir); err != nil {
		return err
	}
	if err := s.checkNotContradicted(); err != nil {
		return err
	}
	s.store, err = store.OpenMember(filepath.Join(s.Dir, "store"), s.pending("blocks"), s.Chain, s.Log)
	return err
}

// Pool returns the claims that this member offers to the makers of blocks.
func (s *Services) Pool() *pool.Pool { return s.pool }

func (s *Services) pending(name string) string {
	return filepath.Join(filepath.Dir(s.Record), "pending", name)
}

func (s *Services) build() (err error) {
	s.hearings, s.oldLinks.arrived = s.newHearings(), make(chan struct{}, 1)
	s.out, s.Deliver = monitoredNetwork{s.transport, s}, s.route
	if s.Links != nil {
		s.out, s.Deliver = s.Links(s.out, s.Deliver)
	}
	head := s.store.Head()
	s.evidence, err = evidence.Open(filepath.Join(s.Dir, "evidence"), s.Chain, s.Log)
	if err := errors.Join(err, s.resumeHandingOn(head), s.openUpgrades()); err != nil {
		return err
	}
	var guests *fetch.Guests
	s.guard, guests = s.newGuard()
	s.pool = pool.New(s.Chain, s.store, s.Organisers)
	requests := &requestFolder{dir: keyfolder.RequestsPath(s.keyFolder.dir)}
	s.changes = changes.New(changes.Config{
		Chain: s.Chain, Store: s.store, Net: s.out, Call: s.transport.Call, Contacts: s.contacts, Isolated: s.isolated,
		Admit: s.admit, Awaited: s.guard.HearsPeers,
		Keys: s.roster.Sets, WouldHalt: s.wouldHalt, Own: requests.read, Now: s.Now, Seed: s.Seed + 4, Log: s.Log,
	})
	if err := s.updateAgreement(head); err != nil {
		return err
	}
	s.notes = phases.New(phases.Config{Chain: s.Chain, Newest: head.Round, Now: s.Now, Log: s.Log, Others: s.othersOf})
	caught := func(peer int) { s.monitor.NoteWrongShare(peer) }
	s.parts = parts.New(parts.Config{
		Chain: s.Chain, Roster: s.roster, Net: s.out, Now: s.Now, Seed: s.Seed + 5, Off: s.NoHeadStart,
		Next: func() uint64 { return s.reveal.Next() },
	})
	s.reveal = reveal.New(reveal.Config{
		Chain: s.Chain, Roster: s.roster, Store: s.store, Net: s.out, Now: s.Now, Seed: s.Seed, OnWrongShare: caught,
		OnShareHeardOf: func(peer int, round uint64) { s.monitor.NoteShare(peer, round) }, Notes: s.notes,
		MaskKey: s.parts.Key,
	})
	s.postmarks = postmark.New(postmark.Config{
		Chain: s.Chain, Roster: s.roster, Net: s.out, Listed: s.Organisers, Standing: s.standing, Now: s.Now, Log: s.Log,
	})
	s.history = &historyPeers{services: s, questions: inbox.New(account.Rest), others: inbox.New(account.Rest)}
	s.fetcher = fetch.New(fetch.Config{
		Chain: s.Chain, Store: s.store, Servers: s.RestoreFrom, Member: s.history, Cores: runtime.GOMAXPROCS(0) / 2,
		Seed: s.Seed + 1, Log: s.Log, Failed: fetch.WarnOf(s.Log), Hearings: s.hearings, Guests: guests,
	})
	s.monitor = monitor.New(monitor.Config{
		Chain: s.Chain, Roster: s.roster, Net: s.out, Head: s.store.Head, Condition: s.Condition,
		LinkedAt: s.transport.LinkedAt, Refused: s.transport.Refused,
		Evidence: s.evidence.Against, Requests: s.changes.Pending, Now: s.Now, Log: s.Log,
		Renewing: s.changes.Renewing, KeepsKeys: s.keepsKeys.Load, Protocol: s.upgrades.Report,
		HeldUp: s.guard.HeldUp,
		Lost:   func() string { return fetch.Describe(s.fetcher.Lost()) },
	})
	return nil
}

func (s *Services) standing() postmark.Standing {
	head := s.store.Head()
	return postmark.Standing{
		Now: s.Now(), Spent: max(head.Round, s.reveal.Spent()),
		Sealed: s.Chain.RoundsThrough(head.Sealed), CaughtUp: s.reveal.CaughtUp(),
	}
}

// Postmark sponsors a slip whose signature has been checked.
func (s *Services) Postmark(slip spec.SignedSlip) (spec.Postmark, error) {
	return s.postmarks.Postmark(slip)
}

// Run returns nil when ctx ends or the member has left the beacon, or else the first error of any service.
func (s *Services) Run(ctx context.Context) error {
	if err := s.updateLinks(s.store.Head()); err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { s.monitor.Run(ctx); return nil })
	g.Go(func() error { s.evidence.Run(ctx); return nil })
	g.Go(func() error { return s.followCommittees(ctx, g) })
	g.Go(func() error { s.answerOverLinks(ctx); return nil })
	g.Go(func() error { return s.holdHearings(ctx) })
	g.Go(func() error { return s.reveal.Run(ctx) })
	g.Go(func() error { s.parts.Run(ctx); return nil })
	g.Go(func() error { s.postmarks.Run(ctx); return nil })
	g.Go(func() error { return s.fetcher.Follow(ctx) })
	g.Go(func() error { return s.history.questions.Serve(ctx, s.history.receive) })
	g.Go(func() error { return s.history.others.Serve(ctx, s.history.receive) })
	g.Go(func() error { return s.changes.Run(ctx) })
	g.Go(func() error { return s.followUpgrades(ctx) })
	if err := g.Wait(); !errors.Is(err, errLeft) {
		return err
	}
	return nil
}

// Answer answers a stranger's call, or returns nil.
func (s *Services) Answer(m wire.Message) wire.Message {
	switch want := m.(type) {
	case *wire.WantWord:
		return s.giveWord(want)
	case *wire.WantAddress:
		if s.addresses != nil {
			return s.addresses.Answer(want)
		}
	case *wire.WantHistory:
		return s.answerLeaver(history.Want(*want))
	}
	return s.changes.Answer(m)
}

// Close lets go of the files. Run must have returned.
func (s *Services) Close() error {
	s.hearings.Close()
	return errors.Join(s.store.Close(), s.lock.Close())
}

// Store returns the history that the member serves.
func (s *Services) Store() *store.Store { return s.store }

// Linked tells of a new link, before any message comes on it.
func (s *Services) Linked(ctx context.Context, peer int) {
	s.reveal.Linked(ctx, peer)
	s.parts.Linked(peer)
}

// NoteReader tells that somebody waits for this member's next round, or has asked for its newest.
func (s *Services) NoteReader() { s.reveal.NoteReader() }

// Report returns the member's status.
func (s *Services) Report() *status.Report { return s.monitor.Report() }

func (s *Services) route(ctx context.Context, from int, message wire.Message, size int) {
	s.monitor.Observe(from, message)
	s.changes.Observe(from, message)
	routeOf(message).service(s)(ctx, from, message, size)
}

func discard(context.Context, int, wire.Message, int) {}

// A monitoredNetwork shows the member's status what it sends.
type monitoredNetwork struct {
	wire.Network
	services *Services
}

func (n monitoredNetwork) Send(message wire.Message, to ...int) {
	if len(to) > 0 {
		n.Network.Send(message, to...)
		n.services.monitor.Sent(message)
	}
}
