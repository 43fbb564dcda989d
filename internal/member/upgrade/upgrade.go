// Package upgrade lets members change their protocol while the beacon runs. It works out which protocol is in
// force, and to which one this member assents. Agreement carries the assents, and decides the switch.
// docs/PROTOCOL.md states the rules, under "Changing the protocol".
//
// A protocol governs only what is sent. So a member that is wrong about it may cost time, but never safety.
package upgrade

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/sys/version"
)

// Choices are the operator's.
type Choices struct {
	// Limit is the newest protocol that the member sends or assents to. Zero means [version.Newest].
	Limit version.Protocol
	// Without names the members for which a switch need not wait.
	Without []string
}

// A Peer is another member of the newest committee, with what it has said on its present link.
type Peer struct {
	Name      string
	Heard     bool
	Certified uint64
	version.Stance
}

// Config is what a Tracker needs. Its functions must not block, and any goroutine may call them.
type Config struct {
	Choices
	Path      string          // of the file that holds the last switch
	Peers     func() []Peer   // none while the member has no seat
	Joining   func() []string // the names of the newcomers in the motions that wait
	Certified func() uint64   // the height of the member's newest block
	Restarted bool            // the member held blocks when it started
	Log       *slog.Logger
}

// A Tracker follows the protocol for one member. It is safe for concurrent use.
type Tracker struct {
	Config
	last   atomic.Pointer[version.Switch]
	saving sync.Mutex
}

// Open reads the last switch. If that is lost, the peers tell it again.
func Open(cfg Config) (*Tracker, error) {
	cfg.Limit = cmp.Or(cfg.Limit, version.Newest)
	t := &Tracker{Config: cfg}
	data, err := durable.Load(cfg.Path)
	if err != nil && !errors.Is(err, durable.ErrLost) {
		return nil, err
	}
	var last version.Switch
	if len(data) == 1+8 {
		last = version.Switch{Protocol: version.Protocol(data[0]), From: binary.BigEndian.Uint64(data[1:])}
	}
	t.last.Store(&last)
	t.complainOf(last)
	return t, nil
}

// Stance returns what this member announces.
func (t *Tracker) Stance() version.Stance {
	return version.Stance{Oldest: version.Oldest, Newest: version.Newest, Limit: t.Limit, Switch: *t.last.Load()}
}

// Protocol says what this member sends at a height.
func (t *Tracker) Protocol(height uint64) version.Protocol {
	switch last := t.last.Load(); {
	case last.Protocol == 0:
		return max(version.Oldest, t.founding(t.Peers()))
	case height < last.From:
		return version.Oldest // the height is decided, so nothing large is left to send
	default:
		return max(version.Oldest, min(last.Protocol, t.Limit))
	}
}

// founding returns the protocol for a chain that has had no switch, or 0 until a quorum has been heard.
// Colluders alone must not lower it, since a large committee cannot keep its schedule without pieces.
func (t *Tracker) founding(peers []Peer) version.Protocol {
	heard := count(peers, func(p Peer) bool { return p.Heard })
	if len(peers) == 0 || heard+1 < spec.Quorum(len(peers)+1) {
		return 0
	}
	protocol := min(version.Founding, t.Limit)
	denies := func(p Peer) bool { return p.Heard && t.waitsFor(p, protocol) }
	for protocol > version.Oldest && count(peers, denies) > spec.Faults(len(peers)+1) {
		protocol--
	}
	return max(version.Oldest, protocol)
}

// common returns the newest protocol for which this member and all the peers that it waits for are ready.
func (t *Tracker) common(peers []Peer) version.Protocol {
	common := t.Limit
	for _, p := range peers {
		if t.waitsFor(p, common) {
			common = p.Limit
		}
	}
	return common
}

// withNewcomers adds those that are about to get seats. They have no links yet, so their releases are unknown.
func (t *Tracker) withNewcomers(peers []Peer) []Peer {
	peers = slices.Clip(peers)
	for _, name := range t.Joining() {
		peers = append(peers, Peer{Name: name})
	}
	return peers
}

func (t *Tracker) waitsFor(p Peer, protocol version.Protocol) bool {
	return p.Limit < protocol && !slices.Contains(t.Without, p.Name)
}

// Assent returns the protocol to which this member would now switch, or 0.
//
// A quorum of ready members is not enough to go up. It could hold f colluders, who would then fall silent. And only
// the member's own limit takes it down, or colluders could force an old protocol on everybody by denying the new one.
func (t *Tracker) Assent() version.Protocol {
	last, peers := *t.last.Load(), t.Peers()
	if last.Protocol == 0 && t.keepsWayBack(peers) {
		return 0
	} else if last.Protocol == 0 {
		return t.founding(peers)
	}
	wanted := min(t.Limit, max(last.Protocol, t.common(t.withNewcomers(peers))))
	// If too few remember a switch to teach it to the rest, they help to decide it again.
	unaware := count(peers, func(p Peer) bool {
		return p.reached(last) && follows(last, p.Switch) && p.Protocol != last.Protocol
	})
	if wanted == last.Protocol && unaware <= spec.Faults(len(peers)+1) {
		return 0
	}
	return wanted
}

// keepsWayBack reports whether the chain may have begun under a release that knows of no switch. That release cannot
// finish a vote on a value that has one. The founding protocol is sent all the same, so only a later one needs it.
func (t *Tracker) keepsWayBack(peers []Peer) bool {
	return t.Restarted && t.Limit <= version.Founding && count(peers, func(p Peer) bool { return p.Protocol != 0 }) == 0
}

// reached reports whether a peer holds the block with which a switch was decided.
func (p Peer) reached(s version.Switch) bool { return p.Heard && p.Certified+1 >= s.From }

func count(peers []Peer, passes func(Peer) bool) (n int) {
	for _, p := range peers {
		if passes(p) {
			n++
		}
	}
	return n
}

// Decided takes a switch that agreement has decided. It is on the disk when Decided returns nil.
func (t *Tracker) Decided(s version.Switch) error {
	t.saving.Lock()
	defer t.saving.Unlock()
	if !follows(s, *t.last.Load()) {
		return nil
	}
	return t.save(s)
}

// follows orders switches. Only a resume can put two at one height.
func follows(a, b version.Switch) bool {
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.Protocol, a.Protocol)) > 0
}

// Run learns of the switches that this member has missed, until ctx ends. It sleeps for wait between two looks.
func (t *Tracker) Run(ctx context.Context, wait func() time.Duration) error {
	for delay.Sleep(ctx, wait()) {
		if err := t.learn(); err != nil {
			return err
		}
	}
	return nil
}

// learn takes a later switch from f + 1 peers, since one of them is honest. It goes back to an earlier one for 2f + 1,
// of which one would have signed the block of a true switch. Thieves of retired keys can plant a false one.
func (t *Tracker) learn() error {
	t.saving.Lock()
	defer t.saving.Unlock()
	last, peers, next := *t.last.Load(), t.Peers(), t.Certified()+1
	named := map[version.Switch]int{}
	for _, p := range peers {
		if p.reached(last) && p.From <= next {
			named[p.Switch]++
		}
	}
	faults, best := spec.Faults(len(peers)+1), last
	for s, witnesses := range named {
		refuted := best == last && named[last] <= faults && witnesses > 2*faults
		if refuted || (witnesses > faults && follows(s, best)) {
			best = s
		}
	}
	if best == last {
		return nil
	}
	return t.save(best)
}

func (t *Tracker) save(s version.Switch) error {
	err := durable.MkdirAll(filepath.Dir(t.Path))
	if err == nil {
		err = durable.Save(t.Path, binary.BigEndian.AppendUint64([]byte{byte(s.Protocol)}, s.From))
	}
	if err != nil {
		return fmt.Errorf("saving the switch of protocol: %w", err)
	}
	if before := t.last.Swap(&s); before.Protocol != 0 && before.Protocol != s.Protocol {
		t.Log.Info("the members have switched protocol", "protocol", s.Protocol, "from_height", s.From)
	}
	t.complainOf(s)
	return nil
}

func (t *Tracker) complainOf(s version.Switch) {
	if state, why := status.Misfit(t.Stance(), s.Protocol); state != "" {
		t.Log.Error("this member is "+state+", and may be unable to help agree on blocks", "why", why)
	}
}

// Report describes the protocol for the status of the member with a name.
func (t *Tracker) Report(self string) *status.Protocol {
	last, peers := *t.last.Load(), t.Peers()
	r := &status.Protocol{InForce: cmp.Or(last.Protocol, t.founding(peers), version.Oldest), From: last.From}
	limits := make([]version.Protocol, 1, len(peers)+1)
	for _, p := range peers {
		limits = append(limits, p.Limit)
	}
	slices.Sort(limits)
	// Colluders alone must not be able to call everybody behind.
	next := max(t.Limit, limits[spec.Quorum(len(limits))-1])
	if next <= r.InForce {
		return r
	}
	r.Next = next
	if t.Limit < next {
		r.WaitsFor = []string{self}
	}
	for _, p := range t.withNewcomers(peers) {
		if t.waitsFor(p, next) {
			r.WaitsFor = append(r.WaitsFor, p.Name)
		} else if p.Limit < next {
			r.Without = append(r.Without, p.Name)
		}
	}
	return r
}
