package client

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/spec"
)

// WithCache has [Dial] start from the handovers that earlier runs have checked, which the client keeps in a folder.
// Nobody else may be able to write there. A file that is damaged, or was made in another folder, is passed over,
// and so is one that no server bears out, or a folder that cannot be written. Clients and chains may share one.
//
// After 7,200 handovers that saves about 6 s of CPU at each start. There is none by default, because a library cannot
// know where a program may write. Give one to a program that starts often. See journal/keeping-the-lineage.md.
func WithCache(folder string) Option {
	return func(c *Client) { c.lineage.kept = &kept{folder: folder, chain: c.hash} }
}

// worthKeeping is how many handovers take about as long to check as a round takes to fetch. Fewer leave no file.
const worthKeeping = 32

// kept is a chain's file in the folder of [WithCache]. It holds a tag and then the lineage, as a server would send it.
// The tag is under the folder's own secret, so nothing stands in for a check that was not made here.
type kept struct {
	folder string
	chain  beacon.Hash
	saved  atomic.Int64 // the file's [knowledge]
}

func (k *kept) path() string { return filepath.Join(k.folder, k.chain.String()+".lineage") }

// tag makes a secret if there is none. Of two clients that do so at once, one loses its file.
func (k *kept) tag(lineage []byte) ([]byte, error) {
	path := filepath.Join(k.folder, "secret")
	secret, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && len(secret) != sha256.Size) {
		secret = make([]byte, sha256.Size)
		rand.Read(secret)
		err = replace(path, secret)
	}
	mac := hmac.New(sha256.New, secret)
	mac.Write(k.chain[:])
	mac.Write(lineage)
	return mac.Sum(nil), err
}

// replace does not sync, since the tag shows what a power cut has spoiled.
func replace(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	f, err := os.CreateTemp(filepath.Dir(path), "unfinished-")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}

// A memory is a kept lineage, with the servers that show its last handover now.
//
// An earlier run may have been shown a forgery by retired keys. So it saves checks, and is no ground for belief:
// it stands for what those servers would have sent, and the others are asked as a new client would ask them.
type memory struct {
	data    []byte // nil if there is none, or no server shows it
	number  uint64 // of its last handover
	newest  spec.Hash
	showing []*source
}

// rememberAside begins [Client.remember], and returns what waits for it.
func (c *Client) rememberAside(ctx context.Context) func() memory {
	var m memory
	done := make(chan struct{})
	go func() {
		defer close(done)
		m = c.remember(ctx)
	}()
	return func() memory {
		<-done
		return m
	}
}

// remember reads the kept lineage, unless that lacks the trusted committee, and asks all servers for its end.
func (c *Client) remember(ctx context.Context) (m memory) {
	l := c.lineage
	if l.kept == nil {
		return m
	}
	data := l.kept.read()
	page, err := spec.ParseLineage(data)
	if err != nil || len(page.Handovers) == 0 {
		return m
	}
	holds := func(h *spec.Handover) bool {
		return h.Header.Committee == spec.Hash(*l.trusted) || h.Header.NextCommittee == spec.Hash(*l.trusted)
	}
	if l.trusted != nil && !slices.ContainsFunc(page.Handovers, holds) {
		return m
	}
	m.number, m.newest = uint64(len(page.Handovers)), page.Handovers[len(page.Handovers)-1].Header.NextCommittee
	m.showing = c.showing(ctx, m.number, m.newest)
	if len(m.showing) > 0 {
		m.data = data
	}
	return m
}

// showing returns the servers whose handover of some number brings a committee. A late one is left out.
func (c *Client) showing(ctx context.Context, number uint64, committee spec.Hash) (all []*source) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.clock.afterFunc(hearing.Patience, cancel).stop()
	brings := func(h *spec.Handover) bool { return h.Header.NextCommittee == committee }
	answers := make(chan *source, len(c.servers))
	for _, src := range c.hearings.sources {
		go func() {
			body, _ := (&pager{client: c, server: src.url}).fetch(ctx, asking{from: number})
			if page, err := spec.ParseLineage(body); err != nil || !slices.ContainsFunc(page.Handovers, brings) {
				src = nil
			}
			answers <- src
		}()
	}
	for range c.servers {
		src := <-answers
		if src != nil {
			all = append(all, src)
			defer c.clock.afterFunc(hedge, cancel).stop()
		}
	}
	return all
}

// read returns nil for a file that is missing, damaged or foreign.
func (k *kept) read() []byte {
	file, err := os.ReadFile(k.path())
	if err != nil || len(file) < sha256.Size {
		return nil
	}
	stated, data := file[:sha256.Size], file[sha256.Size:]
	if tag, err := k.tag(data); err != nil || !bytes.Equal(tag, stated) {
		return nil
	}
	return data
}

// recall extends a new chain by a memory.
func (l *lineage) recall(chain *beacon.Chain, m memory) {
	if m.data != nil && chain.RecallLineage(m.data) == nil { // what it lacks is fetched
		l.kept.saved.Store(int64(knowledge(chain.Committees())))
	}
}

// spare keeps the servers that have shown a memory from being asked for it again, if the chain has it.
func (m memory) spare(chain *beacon.Chain) {
	known := chain.Committees()
	if m.number < uint64(len(known)) && spec.Hash(known[m.number].Hash) == m.newest {
		for _, src := range m.showing {
			src.agreed = m.number
		}
	}
}

// keep saves a chain's lineage if that has grown. A failure costs only the next run's time.
func (l *lineage) keep(chain *beacon.Chain) {
	if l.kept == nil || l.conflict() != nil || len(chain.Committees()) <= worthKeeping {
		return
	}
	known := int64(knowledge(chain.Committees()))
	if _, reached := l.trustedIn(chain); !reached || known <= l.kept.saved.Load() {
		return
	}
	l.kept.saved.Store(known)
	data := chain.Lineage()
	if tag, err := l.kept.tag(data); err == nil {
		_ = replace(l.kept.path(), append(tag, data...))
	}
}
