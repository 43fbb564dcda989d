package doctor

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/member/addresses"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/upstream"
)

// Files are the paths that a member is given, the address of its API, and the one that it tells its peers.
type Files struct {
	Genesis, Peers, Keys, Dir, HTTP, Address string
	RestoreFrom                              []*upstream.Server
}

// Member runs every check of a member that the ones before it leave possible.
func Member(ctx context.Context, files Files, limits api.Limits) []Finding {
	var f findings
	chain := f.genesis(files)
	if seat := f.keys(files, chain); seat != nil {
		f.record(seat.Folder)
		// The others soon stop answering keys that have no seat.
		answers := seat.Committee.Number == chain.Newest().Number && f.peers(ctx, files, seat)
		if report, err := askStatus(ctx, files.HTTP, chain.Hash()); err == nil {
			f.running(report)
			f.earlierKeys(seat, report)
		} else if answers {
			f.add("beacon", Fail, "this member runs, but its status cannot be read, so a halt would not show here: %v", err)
		}
	}
	if chain != nil {
		f.guards(ctx, files.RestoreFrom, chain.Hash())
	}
	pending := filepath.Join(files.Keys, "pending")
	f.access(files.Keys, func(path string) bool { return strings.HasPrefix(path, pending) })
	f.access(files.Dir, always)
	f.disk(files.Dir, chain)
	f.files(limits.Files())
	return f
}

// guards checks the mirrors that a member asks before it votes.
func (f *findings) guards(ctx context.Context, mirrors []*upstream.Server, chain spec.Hash) {
	failures, nameless := make([]error, len(mirrors)), make([]bool, len(mirrors))
	var asking sync.WaitGroup
	for i, mirror := range mirrors {
		asking.Go(func() {
			_, failures[i] = mirror.Chain(ctx, chain)
			if failures[i] == nil {
				held, _ := mirror.Held(ctx, chain)
				nameless[i] = held.ID == ""
			}
		})
	}
	asking.Wait()
	for i, err := range failures {
		if err != nil {
			f.add("mirrors", Warn, "%s: %v; after a start, the member may not vote until it answers",
				mirrors[i].URL, err)
		} else if nameless[i] {
			f.add("mirrors", Warn, "%s names no store, so it cannot let the member vote after a restart of all; "+
				"list mirrors of this release that have disks, and let proxies pass on Tallyglass-Store", mirrors[i].URL)
		}
	}
}

// genesis returns the chain, with as much of its lineage as the member has learned.
func (f *findings) genesis(files Files) *spec.Chain {
	chain, err := ceremony.LoadGenesis(files.Genesis)
	if err != nil {
		f.add("genesis", Fail, "%v", err)
		return nil
	}
	if err := keyfolder.LoadLineage(files.Keys, chain); durable.IsUnreadable(err) {
		f.add("lineage", Fail, "%v", err) // the member would wait for it
	} else if err != nil {
		f.add("lineage", Warn, "%v", err)
	}
	newest := chain.Newest()
	f.add("genesis", OK, "chain %v, %d members, round 1 due %s",
		chain.Hash(), newest.Size(), chain.Due(1).Format(time.RFC3339))
	if err := schedule.BrokenPromise(newest); err != nil {
		f.add("genesis", Warn, "%v", err)
	}
	return chain
}

func (f *findings) record(dir string) {
	r, err := signstate.Load(keyfolder.RecordPath(dir))
	_, unwritable := timeWrite(dir)
	switch {
	case unwritable != nil:
		f.add("record", Fail, "%v; let this user write in %s", unwritable, dir)
	case signstate.Lost(err):
		f.add("record", Warn, "it is lost or damaged, so the member votes only where the others show that it has not voted; "+
			"restore no old copy, and resume only if status says so")
	case err != nil:
		f.add("record", Fail, "%v", err)
	default:
		f.add("record", OK, "last signed at height %d", r.Last.Height)
	}
}

func askStatus(ctx context.Context, address string, chain spec.Hash) (status.Report, error) {
	server, err := upstream.New(upstream.LocalURL(address))
	if err != nil {
		return status.Report{}, err
	}
	defer server.Close()
	report, err := server.Status(ctx)
	if err == nil && report.Chain != chain {
		err = fmt.Errorf("%s serves chain %v", server.URL, report.Chain)
	}
	return report, err
}

// running tells how the member sees itself and the beacon.
func (f *findings) running(report status.Report) {
	f.beacon(report)
	for _, m := range report.Members {
		if m.Name == report.ViewOf && m.State != status.OK {
			f.add("member", Warn, "its own state is %q; see tallyglass status", m.State)
		}
	}
	if report.Lost != "" {
		f.add("history", Warn, "no member that answers has %s; a mirror may, so see tallyglass restore", report.Lost)
	}
	for _, request := range report.Requests {
		if request.Refused != "" {
			f.add("request", Warn, "no block can hold the %s now: %s", request.What, request.Refused)
		}
	}
}

// A probe is a member's answer at its address.
type probe struct {
	offset time.Duration
	err    error
}

// peers reports whether the member itself answers.
func (f *findings) peers(ctx context.Context, files Files, seat *keyfolder.Seat) bool {
	committee, self := seat.Committee, seat.Number
	directory, err := ceremony.OpenDirectory(files.Peers, slog.New(slog.DiscardHandler))
	if err != nil {
		f.add("peers", Fail, "%v", err)
		return false
	}
	book := addresses.NewBook(files.Keys, directory.Listed)
	if err := book.Load(); err != nil {
		f.add("peers", Fail, "%v", err) // the member would wait for it
	}
	directory.Learned = func(name string) string {
		if name == seat.Name() {
			return addresses.Own(files.Address, files.Keys, committee.Chain())
		}
		return book.Learned(name)
	}
	probes, err := probeAll(ctx, seat, directory)
	if err != nil {
		f.add("peers", Fail, "%v", err)
		return false
	}
	var offsets []time.Duration
	for member, p := range probes {
		name, address := committee.Members[member].Name, directory.Address(committee.Members[member].Name)
		switch {
		case member == self && address == "":
			f.add("address", Warn, "this member tells the others no address; set one with tallyglass setup member --address")
		case address == "":
			f.add("peers", Warn, "%s has not told its address yet, or does not answer there", name)
		case member == self && p.err != nil:
			f.add("address", Warn, "this member does not answer at %s, which is right only if it is not running: %v",
				address, p.err)
		case member == self:
			f.add("address", OK, "this member answers at %s", address)
		case p.err != nil:
			f.add("peers", Warn, "%s at %s: %s", name, address, strings.Join(strings.Fields(p.err.Error()), " "))
		default:
			offsets = append(offsets, p.offset)
		}
	}
	// Before the start, members are expected to be coming up.
	grade, needed := OK, committee.Quorum()-1
	if len(offsets) < needed && time.Now().Before(committee.Due(1)) {
		grade = Warn
	} else if len(offsets) < needed {
		grade = Fail
	}
	f.add("peers", grade, "%d of %d others answer with their key, and %d are needed",
		len(offsets), committee.Size()-1, needed)
	f.clock(offsets, 0)
	return probes[self].err == nil
}

func probeAll(ctx context.Context, seat *keyfolder.Seat, directory *ceremony.Directory) ([]probe, error) {
	chain, members := seat.Committee.Chain(), seat.Committee.Members
	dial := func(ctx context.Context, member int) (net.Conn, error) {
		return directory.Dial(ctx, members[member].Name)
	}
	links, err := mesh.New(mesh.Config{Chain: chain, Dial: dial})
	if err != nil {
		return nil, err
	}
	peers := map[int]mesh.Peer{}
	for i, m := range members {
		peers[i] = mesh.Peer{Name: m.Name, Key: ed25519.PublicKey(m.LinkKey), Own: seat.Keys.Link}
	}
	if err := links.SetPeers(peers, mesh.Sizes{Members: len(members)}); err != nil {
		return nil, err
	}
	probes := make([]probe, len(members))
	var asking sync.WaitGroup
	for member := range probes {
		asking.Go(func() {
			theirs, offset, err := links.Probe(ctx, member)
			if err == nil {
				err = theirs.Conflict(chain)
			}
			probes[member] = probe{offset, err}
		})
	}
	asking.Wait()
	return probes, nil
}
