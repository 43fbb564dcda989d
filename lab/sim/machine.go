package sim

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/whole"
)

// The parts of a machine's folder.
const (
	keysFolder    = "keys"
	pendingFolder = "keys/pending/"
	heightsFolder = "keys/pending/heights/"
	dataFolder    = "data/"
)

// A machine is a computer that holds one member's keys. A colluder may have two.
type machine struct {
	seed keys.Seed // of its first keys

	index     int
	member    int // its index, or its original's; in the genesis, also its number
	name, dir string
	seat      string    // the name that its keys are for
	keys      []*keySet // the first ones first
	newest    *keySet   // those of its last request, unless that is for a later term
	operator  ed25519.PrivateKey
	tactics   *tactics // nil if it is honest
	original  *machine // if it is a twin
	// ghost means that it runs on leaked keys, and stays in their retired committee.
	ghost bool

	process  *process // nil while it is down
	starts   uint64
	release  release
	backups  []image // oldest first
	side     int     // of a partition
	joinedAt time.Time
	paused   bool
	deafTo   []deafness
	drift    time.Duration
	skew     atomic.Int64

	unreadable []string // the files that fail at its next start
}

// A keySet is one generation of a machine's node keys.
type keySet struct {
	*keys.Private
	folder string
	level  uint8
	erased bool
	// The heights of its last vote, and of its last vote under a record that was then lost.
	voted, forgot uint64
}

func (k *keySet) record() string { return keyfolder.RecordPath(k.folder) }

// keysIn returns the keys with which a machine has or had a seat in a committee, or nil.
func (m *machine) keysIn(c *spec.Committee) *keySet {
	for _, k := range m.keys {
		if _, seated := k.SeatIn(c); seated {
			return k
		}
	}
	return nil
}

// recordAt returns the path of the signing record for a height.
func (s *simulation) recordAt(m *machine, height uint64) string {
	return m.path(cmp.Or(m.keysIn(s.lineage.CommitteeOfHeight(height)), m.keys[0]).record())
}

func (m *machine) hasKeys(k *keySet) bool {
	_, err := os.Stat(m.path(keyfolder.SeedPath(k.folder)))
	return err == nil
}

func (m *machine) hasRecord(k *keySet) bool {
	_, err := signstate.Load(m.path(k.record()))
	return err == nil
}

// left reports whether a machine has erased all its keys.
func (m *machine) left() bool { return !slices.ContainsFunc(m.keys, m.hasKeys) }

func (s *simulation) addMachine(seat string, seed keys.Seed, t *tactics) *machine {
	index := len(s.machines)
	m := &machine{index: index, member: index, name: strconv.Itoa(index), seat: seat, seed: seed, tactics: t}
	m.dir, m.keys = filepath.Join(s.dir, m.name), []*keySet{{Private: keys.Derive(seed), folder: keysFolder}}
	m.newest = m.keys[0]
	// No two clocks agree exactly, so members do not wake at one instant, in an order that nobody controls.
	m.drift = time.Duration(s.random.Int64N(int64(time.Millisecond)))
	s.machines = append(s.machines, m)
	m.write(m.blankDisk())
	return m
}

// blankDisk has the true seed of the first keys, since a member erases no other file.
func (m *machine) blankDisk() image {
	seed := fmt.Appendf(nil, "TALLYGLASS-SECRET-SEED-1-%x\n", m.seed[:])
	return image{keyfolder.RecordPath(keysFolder): signstate.Record{}.Bytes(), keyfolder.SeedPath(keysFolder): seed}
}

func (s *simulation) addTwin(m *machine) {
	if m.tactics != nil && m.tactics.twins {
		twin := s.addMachine(m.seat, m.seed, m.tactics)
		twin.member, twin.name, twin.original, twin.keys = m.member, m.name+"b", m, m.keys
	}
}

// originals returns all machines but twins and ghosts.
func (s *simulation) originals() []*machine {
	return where(s.machines, func(m *machine) bool { return m.original == nil && !m.ghost })
}

func (s *simulation) twins() []*machine {
	return where(s.machines, func(m *machine) bool { return m.original != nil })
}

// A deafness loses some kinds of message from some senders.
type deafness struct {
	kinds   []string
	senders []*machine
}

func (m *machine) misses(kind string, from *machine) bool {
	censored := kind == "Request" && m.tactics != nil && m.tactics.censors
	return censored || m.release.drops(kind) || m.ghost && !from.ghost && kind == "Lineage" || slices.ContainsFunc(m.deafTo, func(d deafness) bool {
		return among(d.kinds, kind) && slices.Contains(d.senders, from)
	})
}

func (m *machine) String() string { return m.name }

func (m *machine) now() time.Time { return time.Now().Add(m.drift + time.Duration(m.skew.Load())) }

func (m *machine) path(name string) string { return filepath.Join(m.dir, name) }

// A process is one run of a member, from its start to its crash.
type process struct {
	*machine
	services *member.Services
	chain    *spec.Chain // as far as it knows the lineage
	peers    map[int]link
	numbers  map[link]int
	ctx      context.Context
	cancel   context.CancelFunc
	ended    chan struct{}

	letGo     uint64 // the newest round whose share it has sent, in either form
	inspected store.Head
	heard     map[int]signstate.Position // each member's last vote to arrive, if the committee never changes
}

func (p *process) alive() bool { return p.process == p }

// numberAt returns a member's number at a height, as far as it knows the lineage, or -1.
func (p *process) numberAt(height uint64) int {
	c := p.chain.CommitteeOfHeight(height)
	return slices.IndexFunc(c.Members, func(m *spec.Member) bool {
		return slices.ContainsFunc(p.keys, func(k *keySet) bool { return k.Owns(m) })
	})
}

func (p *process) noteHeard(v *wire.Vote) {
	if v.After(p.heard[int(v.Member)]) {
		p.heard[int(v.Member)] = v.Position
	}
}

// An image is the files of a disk, by their paths.
type image map[string][]byte

func (m *machine) read() image {
	disk, files := image{}, os.DirFS(m.dir)
	must(fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			disk[path], err = fs.ReadFile(files, path)
		}
		return err
	}))
	return disk
}

func (m *machine) write(disk image) {
	must(os.RemoveAll(m.dir))
	must(os.MkdirAll(m.path(keysFolder), 0o700))
	for path, data := range disk {
		must(os.MkdirAll(filepath.Dir(m.path(path)), 0o700))
		must(os.WriteFile(m.path(path), data, 0o600))
	}
}

// replace swaps the files whose paths have a prefix for those of another image, which may be nil.
func (disk image) replace(prefix string, other image) {
	for path := range disk {
		if strings.HasPrefix(path, prefix) {
			delete(disk, path)
		}
	}
	for path, data := range other {
		if strings.HasPrefix(path, prefix) {
			disk[path] = data
		}
	}
}

// startAll starts the machines that are down, except for twins.
func (s *simulation) startAll() {
	for _, m := range s.originals() {
		s.start(m)
	}
}

func (s *simulation) start(m *machine) {
	if m.process != nil || m.left() {
		return
	}
	if m.tactics != nil {
		forgeRecords(m)
	}
	m.starts++
	p := &process{machine: m, chain: s.AtGenesis(), ended: make(chan struct{}), heard: map[int]signstate.Position{}}
	cfg := member.Config{
		Chain: p.chain, Record: m.path(m.keys[0].record()), Dir: m.path(dataFolder), Contacts: s.contacts,
		Log: slog.New(storyHandler{slog.DiscardHandler, s, m}), Now: m.now, Upgrade: m.release.Choices, RestoreFrom: s.mirrors(),
		Order:       func(height uint64, seed []byte) schedule.Order { return s.shuffle(p, height, seed) },
		NoHeadStart: m.release.old,
		Seed:        s.seed<<24 | uint64(m.index)<<16 | m.starts<<4,
		Links: func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
			if m.tactics != nil {
				return colludingNetwork{out, s, p, whole.Watch(p.chain), new(sync.Map)}, in
			}
			return checkedNetwork{out, s, p, whole.Watch(p.chain)}, in
		},
	}
	if m.hasKeys(m.keys[0]) {
		cfg.Keys = m.keys[0].Private
	}
	if err := s.open(p, cfg); err != nil {
		s.fail(exit, "%v did not start: %v", m, err)
		panic(ended{})
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	m.process, m.joinedAt = p, time.Now()
	go func() {
		defer close(p.ended)
		err := errors.Join(p.services.Run(p.ctx), p.services.Close())
		s.mu.Lock()
		defer s.mu.Unlock()
		switch {
		case !p.alive():
		case err == nil && m.left():
			s.note("left", m)
			m.process, m.paused = nil, false
			p.cancel()
		default:
			s.fail(exit, "%v exited: %v", m, err)
		}
	}()
	s.runFor(s.upTo(time.Millisecond)) // so that its timers are not in step with another's
}

// shuffle takes the order from the schedule's seed. The dealers' secrets then have
// no bearing on its course, so it does not matter which goroutine draws which.
func (s *simulation) shuffle(p *process, height uint64, seed []byte) schedule.Order {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !p.ghost && !s.seeds.agree(height, string(seed)) {
		s.fail(fork, "height %d has two seeds for its order", height)
	}
	return schedule.OfCommittee(p.chain.CommitteeOfHeight(height)).Order(fmt.Append(nil, s.seed, height))
}

func (s *simulation) stop(m *machine) {
	p := m.process
	if p == nil {
		return
	}
	m.process, m.paused = nil, false
	p.cancel()
	s.unlocked(func() { <-p.ended })
}

// crash kills a machine's process, and then lets edit change its disk. What the
// process wrote in stopping is undone, and its last messages may never leave.
func (s *simulation) crash(m *machine, edit func(disk image)) {
	p, disk := m.process, m.read()
	s.stop(m)
	for _, k := range m.keys {
		if k.erased {
			delete(disk, keyfolder.SeedPath(k.folder))
		}
	}
	if s.chance(0.5) {
		s.queue = slices.DeleteFunc(s.queue, func(unsent packet) bool { return unsent.from == p })
	}
	if edit != nil {
		edit(disk)
	}
	m.write(disk)
	s.dropUnprovableRecords()
}

// backUp keeps an image of every disk that may be rolled back later.
func (s *simulation) backUp() {
	for _, m := range s.originals() {
		if s.backsUp || m.tactics != nil && m.tactics.twins {
			m.backups = append(m.backups, m.read())
		}
	}
}

// oldDisk returns one of a machine's backups, or nil.
func (s *simulation) oldDisk(m *machine) image {
	backups := m.backups
	if len(backups) == 0 {
		return nil
	}
	return backups[max(s.random.IntN(len(backups)), s.random.IntN(len(backups)))] // recent ones mislead more
}

// A storyHandler puts a member's log in the story.
type storyHandler struct {
	slog.Handler
	s *simulation
	m *machine
}

func (storyHandler) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }

func (h storyHandler) Handle(_ context.Context, r slog.Record) error {
	// Status repeats what the story says already, and every start warns of the short lookahead.
	if strings.Contains(runtime.FuncForPC(r.PC).Name(), "/status.") || strings.Contains(r.Message, "could stall") {
		return nil
	}
	line := r.Message
	r.Attrs(func(a slog.Attr) bool { line += " " + a.String(); return true })
	h.s.mu.Lock()
	defer h.s.mu.Unlock()
	h.s.tell("  %v: %s", h.m, line)
	if h.m.tactics == nil && strings.HasPrefix(r.Message, "erased old node keys") {
		h.s.checkErasure(h.m)
	}
	if strings.Contains(r.Message, "signing record") && h.m.tactics == nil {
		h.s.result.Counts["logged: "+r.Message]++
	}
	return nil
}
