package change

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/sys/host"
	"tallyglass.example/tallyglass/internal/upstream"
)

// A Beacon is a running chain as one server shows it, and an operator's key folder.
type Beacon struct {
	Committee *spec.Committee // the newest, verified
	View      status.Report   // the server's word
	Keys      string          // may be empty
	// Force accepts a valid change that looks unsafe. Otherwise members could keep
	// out any motion by playing dead whenever somebody is about to hand it in.
	Force bool
}

// Ask fetches the lineage and the status of a chain.
func Ask(ctx context.Context, server *upstream.Server, chain *spec.Chain, keysDir string) (*Beacon, error) {
	const advice = "give --url a running member or a mirror"
	view, err := server.Status(ctx)
	switch {
	case err != nil:
		return nil, fmt.Errorf("asking %s: %w; %s", server.URL, err, advice)
	case view.Chain != chain.Hash():
		return nil, fmt.Errorf("%s serves chain %v, and not that of the genesis; %s", server.URL, view.Chain, advice)
	case view.ViewOf == status.NoSeat:
		return nil, fmt.Errorf("%s has no seat, and so no view of the beacon; give --url a mirror", server.URL)
	}
	if keysDir != "" {
		if err := keyfolder.LoadLineage(keysDir, chain); err != nil {
			return nil, err
		}
	}
	if err := server.Lineage(ctx, chain, chain.ExtendBy); err != nil {
		return nil, fmt.Errorf("asking %s: %w; %s", server.URL, err, advice)
	}
	return &Beacon{Committee: chain.Newest(), View: view, Keys: keysDir}, nil
}

// height returns that of the next possible handover, by this machine's clock: the next block gives notice, and the
// one after it hands over. The height in a status is somebody's word, and a false one would put a renewal off for a
// term, or for years. Members that are behind the clock reach this height once they have cleared their backlog.
func (b *Beacon) height() uint64 {
	c := b.Committee
	dealt := c.RoundAt(time.Now().Add(schedule.OfCommittee(c).Lookahead()))
	begun := c.HeightOf(c.EpochOf(dealt + 1))
	return max(begun+1, c.HeightOf(c.Since)) + 1
}

// A RenewalPlan is an operator's wish for new keys. All of it may be left out.
type RenewalPlan struct {
	Name     string            // by default, that of the keys in the key folder
	Operator ed25519.PublicKey // by default, the seat's
	NextTerm bool
	Level    uint8 // the least
}

// DraftRenewal makes node keys in the key folder, and saves the draft of their renewal at a path.
// It returns the folder of the new keys too.
func (b *Beacon) DraftRenewal(plan RenewalPlan, path string) (d *Draft, folder string, err error) {
	seat, err := b.seatToRenew(plan.Name)
	if err != nil {
		return nil, "", err
	}
	version, err := b.nextVersion(seat, plan)
	if err != nil {
		return nil, "", err
	}
	if _, err := os.Lstat(path); err == nil {
		return nil, "", exists(path)
	}
	if err := b.checkOwner(); err != nil {
		return nil, "", err
	}
	if plan.Operator == nil {
		plan.Operator = ed25519.PublicKey(seat.OperatorKey)
	}
	chain, seed := b.Committee.Chain(), keyfolder.NewSeed()
	m := keys.Derive(seed).Member(chain.Hash(), seat.Name, version, plan.Operator, rand.Reader)
	d = &Draft{spec.Changes{Renewals: []spec.Renewal{{Chain: chain.Hash(), Member: m}}}, chain}
	// The keys come first, so that there is never a draft for keys that do not exist.
	folder, err = keyfolder.AddKeys(b.Keys, keyfolder.FolderName(d.Renewals[0]), seat.Name, seed)
	if err != nil {
		return nil, "", err
	}
	if err := Save(path, d.JSON()); err != nil {
		if isSaved, doubt := durable.Exists(path); !isSaved && doubt == nil {
			_ = os.RemoveAll(folder)                // nobody has seen them, so they can never get a seat
			_ = syscall.Rmdir(filepath.Dir(folder)) // if that is empty, it would pass for a missing disk
		}
		return nil, "", err
	}
	return d, folder, nil
}

func (b *Beacon) checkOwner() error {
	if host.OwnedByAnother(b.Keys) {
		return fmt.Errorf("%s belongs to another user, who could not read the new files; run this as that user", b.Keys)
	}
	return nil
}

func (b *Beacon) seatToRenew(name string) (*spec.Member, error) {
	held, _ := keyfolder.FindSeat(b.Keys, b.Committee.Chain().Committees()...) // lost keys are a reason to renew
	switch {
	case held == nil && name == "":
		return nil, fmt.Errorf("%s holds no member's keys; if they are lost, say whose seat it is with --name", b.Keys)
	case held != nil && name != "" && name != held.Name():
		return nil, refuse("%s holds the keys of %s, and one server has one seat", b.Keys, held.Name())
	case held != nil:
		name = held.Name()
	}
	number, seated := b.Committee.Find(name)
	if !seated {
		return nil, refuse("no member is called %+q; only a motion can add one", name)
	}
	return b.Committee.Members[number], nil
}

// nextVersion is above the renewals that were handed in before, so that this one wins over them.
func (b *Beacon) nextVersion(seat *spec.Member, plan RenewalPlan) (spec.KeyVersion, error) {
	version := spec.KeyVersion{Term: b.Committee.TermOf(b.height()), Level: plan.Level}
	if plan.NextTerm {
		version.Term++
	}
	for _, m := range append(b.Submitted(seat.Name), *seat) {
		if m.Version.Term == version.Term {
			version.Level = max(version.Level, min(m.Version.Level, spec.MaxLevel)+1)
		}
	}
	if version.Level > spec.MaxLevel {
		return version, refuse("%s has no level left in term %d, which ends at %s; renew for the next term, "+
			"or have a motion take the seat back",
			seat.Name, version.Term, begins(b.Committee, termStart(b.Committee, version.Term+1)))
	}
	return version, nil
}

// Submitted returns a seat as each of its renewals in the key folder would have it.
func (b *Beacon) Submitted(name string) (seats []spec.Member) {
	renewals, _ := keyfolder.Renewals(b.Keys) // the member reports a bad file
	for _, path := range slices.Sorted(maps.Keys(renewals)) {
		if m := renewals[path].Member; m.Name == name {
			seats = append(seats, m)
		}
	}
	return seats
}

// A MotionPlan is what a motion is to do.
type MotionPlan struct {
	Add, TakeBack      []keyfolder.Card
	Remove             []string
	Lookahead, Timeout time.Duration // zero leaves them as they are
	Valid              time.Duration // from now
}

// DraftMotion returns the draft of the next motion, unless that is impossible or unsafe.
func (b *Beacon) DraftMotion(plan MotionPlan) (*Draft, error) {
	c := b.Committee
	m := &spec.Motion{
		Chain: c.Chain().Hash(), Number: c.Motions + 1, Remove: slices.Clone(plan.Remove),
		LastRound:   c.RoundsThrough(b.height()) + uint64(plan.Valid/c.Period()),
		LookaheadMS: plan.Lookahead.Milliseconds(), TimeoutMS: plan.Timeout.Milliseconds(),
	}
	for _, card := range plan.TakeBack {
		m.Remove = append(m.Remove, card.Member.Name)
	}
	for _, card := range slices.Concat(plan.Add, plan.TakeBack) {
		if card.Chain != m.Chain {
			return nil, refuse("the card of %s is not for this chain; it needs one from keygen --join", card.Member.Name)
		}
		m.Add = append(m.Add, card.Member)
	}
	slices.Sort(m.Remove)
	slices.SortFunc(m.Add, func(a, b spec.Member) int { return strings.Compare(a.Name, b.Name) })
	d := &Draft{spec.Changes{Motion: m}, c.Chain()}
	for _, r := range b.Review(d.Changes) {
		if r.Err != nil && r.Check != signaturesCheck {
			return nil, r.Err
		}
	}
	return d, nil
}

// Submit reviews a signed request, and puts it where the member finds it. It returns that path.
func (b *Beacon) Submit(request spec.Changes) (path string, err error) {
	for _, r := range b.Review(request) {
		if r.Err != nil {
			return "", r.Err
		}
	}
	if keyfolder.HoldsNoKeys(b.Keys) {
		return "", fmt.Errorf("%s holds no keys, so no member would look there; name the member's key folder", b.Keys)
	}
	if err := b.checkOwner(); err != nil {
		return "", err
	}
	dir := keyfolder.RequestsPath(b.Keys)
	if err := durable.MkdirAll(dir); err != nil {
		return "", err
	}
	path = filepath.Join(dir, b.fileName(request))
	if old, _ := keyfolder.LoadRequest(path); old.Motion != nil && request.Motion != nil {
		_ = request.Motion.Merge(old.Motion) // so that no signature is lost; a damaged file is just replaced
	}
	if request.Motion != nil {
		request.Motion = b.Committee.Trim(request.Motion) // or it could be too long for the member to send
	}
	return path, durable.Replace(path, SignedJSON(request), 0o644)
}

// fileName differs for any two requests, so that none replaces another.
func (b *Beacon) fileName(request spec.Changes) string {
	if m := request.Motion; m != nil {
		return fmt.Sprintf("motion-%d-%.16s.json", m.Number, m.ID().String())
	}
	r := &request.Renewals[0]
	return fmt.Sprintf("renewal-%s-%v-%.16s.json", r.Member.Name, r.Member.Version, r.Member.ID(r.Chain).String())
}

// Stalled reports whether the server sees agreement or rounds stand still, so that no change can be agreed.
func (b *Beacon) Stalled() bool { return b.View.Agreement.Alarming() || b.View.Halt != nil }

// InForce returns about when the first round is due that a request would change, if it were handed in now.
// It means nothing while the beacon is [Beacon.Stalled].
func (b *Beacon) InForce(request spec.Changes) time.Time {
	height := max(b.height()+1, firstHeight(b.Committee, request))
	return schedule.OfCommittee(b.Committee).Due(b.Committee.RoundsThrough(height) + 1)
}
