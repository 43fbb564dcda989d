// Package change takes a change of keys, members or settings from an operator's wish to a request that members accept.
//
// A [Draft] is made where there is a network ([Beacon.DraftRenewal], [Beacon.DraftMotion]), and signed where there
// is none ([Sign]). Signed files are put together ([Collect]), checked against the running beacon ([Beacon.Review]),
// and handed to a member ([Beacon.Submit]).
package change

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// ErrRefused marks a change that was checked and is unsafe or impossible, unlike one that could not be checked.
var ErrRefused = errors.New("refused")

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrRefused, fmt.Sprintf(format, args...))
}

// A Draft is one request that has yet to be signed, with all that is needed to check it offline.
//
// Its chain need not be trusted. Every signature covers the chain's hash, so one that was
// won by showing a false genesis counts only on that false chain.
type Draft struct {
	spec.Changes
	Chain *spec.Chain
}

// draftJSON has no room for a comment, since a signer might believe it.
type draftJSON struct {
	Renewal *spec.Renewal   `json:"renewal,omitempty"`
	Motion  *spec.Motion    `json:"motion,omitempty"`
	Info    json.RawMessage `json:"info"`
	Lineage []spec.Hex      `json:"lineage"`
}

// JSON returns the draft as a file.
func (d *Draft) JSON() []byte {
	doc := draftJSON{Motion: d.Motion, Info: d.Chain.Info()}
	if d.Motion == nil {
		doc.Renewal = &d.Renewals[0]
	}
	for _, h := range d.Chain.Handovers(1) {
		doc.Lineage = append(doc.Lineage, h.Bytes())
	}
	data, _ := json.Marshal(doc) // only this project's own types come here
	return append(data, '\n')
}

var errNoDraft = errors.New("it is not a draft")

// parseDraft verifies the draft's genesis and lineage, and nothing of its request.
func parseDraft(data []byte) (*Draft, error) {
	var doc draftJSON
	in := json.NewDecoder(bytes.NewReader(data))
	in.DisallowUnknownFields()
	if in.Decode(&doc) != nil || !json.Valid(data) || (doc.Motion == nil) == (doc.Renewal == nil) {
		return nil, errNoDraft
	}
	chain, err := spec.ParseInfo(doc.Info)
	if err != nil {
		return nil, err
	}
	for _, encoded := range doc.Lineage {
		h, err := spec.ParseHandover(encoded)
		if err != nil {
			return nil, err
		}
		if err := chain.Extend(h); err != nil {
			return nil, err
		}
	}
	if !chain.Newest().Detailed() {
		return nil, refuse("its lineage leaves out the changes; make the draft again")
	}
	d := &Draft{spec.Changes{Motion: doc.Motion}, chain}
	if doc.Motion != nil {
		doc.Motion.Approvals = nil
	} else {
		d.Renewals = []spec.Renewal{*doc.Renewal}
	}
	return d, nil
}

// Collect reads one request from its files: drafts and signed copies, in any order. It puts a
// motion's signatures together. The chain is that of the newest draft, or nil if there is none.
func Collect(paths []string) (*Draft, error) {
	all := new(Draft)
	for _, path := range paths {
		d, err := load(path)
		if err != nil {
			return nil, err
		}
		if err := all.merge(d); err != nil {
			return nil, fmt.Errorf("%s: %w; leave that file out", path, err)
		}
	}
	return all, nil
}

func load(path string) (*Draft, error) {
	data, err := keyfolder.ReadPublicFile(path)
	if err != nil {
		return nil, err
	}
	d, err := parseDraft(data)
	if errors.Is(err, errNoDraft) {
		signed, err := keyfolder.LoadRequest(path)
		return &Draft{Changes: signed}, err
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return d, nil
}

func (d *Draft) merge(other *Draft) error {
	if !d.Empty() && (d.Motion == nil || other.Motion == nil) {
		return refuse("a renewal goes by itself, in one file")
	}
	if other.Chain != nil && (d.Chain == nil || other.Chain.Newest().Number > d.Chain.Newest().Number) {
		d.Chain = other.Chain
	}
	if other.Motion == nil {
		d.Renewals = other.Renewals
		return nil
	}
	if d.Motion == nil {
		unsigned := *other.Motion // so that the first file's signatures are checked too
		unsigned.Approvals = nil
		d.Motion = &unsigned
	}
	return d.Motion.Merge(other.Motion)
}

// SignedJSON returns a request in the form that members read.
func SignedJSON(request spec.Changes) []byte {
	if request.Motion != nil {
		return request.Motion.JSON()
	}
	return request.Renewals[0].JSON()
}

// Save writes a file. It may be repeated, but it replaces no file that differs.
func Save(path string, data []byte) error {
	err := durable.Create(path, data, 0o644)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	if old, _ := keyfolder.ReadFile(path); !bytes.Equal(old, data) {
		return exists(path)
	}
	return durable.Flush(path)
}

func exists(path string) error {
	return fmt.Errorf("%s exists, and nothing is overwritten; move it away, or choose another --out", path)
}

// firstHeight returns the earliest height at which the newest committee could hold a request.
func firstHeight(c *spec.Committee, request spec.Changes) uint64 {
	height := c.HeightOf(c.Since)
	if request.Motion == nil {
		return max(height, termStart(c, request.Renewals[0].Member.Version.Term))
	}
	return height
}

// termStart keeps within the chain's last year, so that no made-up term can overflow.
func termStart(c *spec.Committee, term uint64) (height uint64) {
	last := c.TermOf(c.HeightOf(c.EpochOf(max(1, c.LastRound()))))
	return min(term, last)*c.BlocksPerTerm + 1
}

// MayCarry reports whether a block of the newest committee could hold a renewal, at a height or later.
func MayCarry(c *spec.Committee, height uint64, r spec.Renewal) bool {
	return c.CheckRenewal(max(height, firstHeight(c, spec.Changes{Renewals: []spec.Renewal{r}})), r) == nil
}
