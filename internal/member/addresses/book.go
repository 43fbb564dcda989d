package addresses

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A Book holds the addresses that a member has adopted. It is safe for concurrent use.
type Book struct {
	path    string
	listed  func(name string) string
	entries atomic.Pointer[map[string]entry] // by name; a map never changes once it is stored
}

type entry struct {
	record *wire.Address
	listed string // the peers file's line when the address was adopted, by which a later edit shows
	// answered is the last such edit at which the seat has answered.
	answered string
	span
}

type savedEntry struct {
	Name      string   `json:"name"`
	Address   string   `json:"address"`
	Key       spec.Hex `json:"key"`
	Serial    uint64   `json:"serial"`
	Signature spec.Hex `json:"signature"`
	Listed    string   `json:"listed"`
	Answered  string   `json:"answered,omitempty"`
	First     uint64   `json:"first_committee"`
	Last      uint64   `json:"last_committee"`
}

// NewBook returns the book of a key folder, which is empty until it is loaded.
// listed returns the address that the operator's peers file has for a name, or "".
func NewBook(keysDir string, listed func(name string) string) *Book {
	b := &Book{path: filepath.Join(keysDir, "addresses"), listed: listed}
	b.entries.Store(&map[string]entry{})
	return b
}

// paths has two copies, since learning the addresses again takes a hearing, which may need them.
// They are written in this order, so the first is never the older.
func (b *Book) paths() []string { return []string{b.path, b.path + ".2"} }

// Load reads the first sound copy. If both are absent or damaged, the book is empty.
func (b *Book) Load() (err error) {
	var data []byte
	for _, path := range b.paths() {
		data, err = durable.Load(path)
		if err == nil {
			break
		} else if !errors.Is(err, durable.ErrLost) {
			return err
		}
	}
	var saved []savedEntry
	if json.Unmarshal(data, &saved) != nil {
		saved = nil
	}
	entries := map[string]entry{}
	for _, e := range saved {
		r := &wire.Address{Name: []byte(e.Name), Address: []byte(e.Address), Serial: e.Serial}
		copy(r.Key[:], e.Key)
		copy(r.Signature[:], e.Signature)
		entries[e.Name] = entry{r, e.Listed, e.Answered, span{e.First, e.Last}}
	}
	b.entries.Store(&entries)
	return nil
}

func (b *Book) all() map[string]entry { return *b.entries.Load() }

// replace changes the book, even if its files cannot be written. It writes each copy that differs or is damaged.
func (b *Book) replace(entries map[string]entry) error {
	b.entries.Store(&entries)
	var saved []savedEntry
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		e, r := entries[name], entries[name].record
		saved = append(saved, savedEntry{
			name, string(r.Address), r.Key[:], r.Serial, r.Signature[:], e.listed, e.answered, e.first, e.last,
		})
	}
	data, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	for _, path := range b.paths() {
		if held, _ := durable.Load(path); bytes.Equal(held, data) {
			continue
		}
		if err := durable.Save(path, data); err != nil {
			return err
		}
	}
	return nil
}

// Learned returns the address that was adopted for a name, or "". The newest word wins,
// so an address no longer counts once the operator has changed that name's line in the peers file.
func (b *Book) Learned(name string) string {
	if e, held := b.all()[name]; held && e.listed == b.listed(name) {
		return string(e.record.Address)
	}
	return ""
}

// Unlisted returns the names that have an address here and none in the peers file, in order.
func (b *Book) Unlisted() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.all())), func(name string) bool {
		return b.listed(name) != "" || b.Learned(name) == ""
	})
}
