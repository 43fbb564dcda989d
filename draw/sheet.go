package draw

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/registry"
)

// An Entry is a plan that is ready for a slip.
type Entry struct {
	fields entryFields
	line   []byte
	leaf   beacon.Hash
}

type entryFields struct {
	Rules
	Entrants *Summary    `json:"entrants,omitempty"`
	Salt     beacon.Hash `json:"salt"` // which keeps a path from showing others' plans
	Order    string      `json:"order,omitempty"`
}

// NewEntry checks a plan. The list is as for [Organiser.Plan], and the order as for [Batch.AddOrder].
func NewEntry(order string, rules Rules, list *List) (*Entry, error) {
	fields := entryFields{Rules: rules.clone(), Entrants: list.summaryOrNil(), Order: order}
	rand.Read(fields.Salt[:])
	return fields.entry(jsonLine(&fields), list)
}

func (f entryFields) entry(line []byte, list *List) (*Entry, error) {
	p := partPlan(f.Rules, f.Entrants, f.Salt)
	if err := p.checkPart(list); err != nil {
		return nil, err
	}
	return &Entry{f, line, slipLeaf(p)}, nil
}

// A Sheet is a slip with all of its plans. Package ticket makes and keeps them by itself. A Sheet never changes.
type Sheet struct {
	head    sheetHead
	code    Code // of its first ticket
	entries []*Entry
	tree    registry.PartTree[beacon.Hash]
}

// sheetHead is the first line of a sheet's file, and each other line is an entry.
type sheetHead struct {
	Version   uint64      `json:"version"`
	Chain     beacon.Hash `json:"chain"`
	Organiser beacon.Hash `json:"organiser"`
	Slip      Slip        `json:"slip"`
}

// NewSheet numbers 1 to [beacon.MaxSlipCount] entries from first, and returns the signed slip for the client's
// Postmark. Once that has been sent, its round and its numbers are used up, whatever the answer.
func (o *Organiser) NewSheet(chain *beacon.Chain, round, first uint64, entries []*Entry) (_ *Sheet, signed []byte) {
	s := newSheet(chain, o.Key(), round, first, slices.Clone(entries))
	return s, s.Slip().Sign(chain.Hash(), o.key)
}

func newSheet(chain *beacon.Chain, organiser beacon.Hash, round, first uint64, entries []*Entry) *Sheet {
	leaves := make([]beacon.Hash, len(entries))
	for i, e := range entries {
		leaves[i] = e.leaf
	}
	s := &Sheet{entries: entries, tree: registry.NewPartTree(leaves)}
	slip := Slip{Round: round, First: first, Count: uint32(len(entries)), Root: s.tree.Root()}
	s.head = sheetHead{version, chain.Hash(), organiser, slip}
	s.code.code = registry.Code{Closes: SlipCloses(chain, round).Unix(), Chain: [4]byte(s.head.Chain[:]),
		Number: first, Slip: s.Slip().Hash(s.head.Chain)}
	return s
}

// Slip returns what members sign.
func (s *Sheet) Slip() beacon.Slip { return s.head.Slip.of(s.head.Organiser) }

// Len returns how many plans the sheet has.
func (s *Sheet) Len() int { return len(s.entries) }

// Has reports whether a code is that of one of the sheet's tickets.
func (s *Sheet) Has(code Code) bool {
	position := code.code.Number - s.code.code.Number // which wraps around if the number is too low
	code.code.Number = s.code.code.Number
	return code == s.code && position < uint64(s.Len())
}

// With returns the sheet with its postmark, which it does not check.
func (s *Sheet) With(postmark []byte) *Sheet {
	marked := *s
	marked.head.Slip.Postmark = bytes.Clone(postmark)
	return &marked
}

// Order returns what [NewEntry] was given for a position below [Sheet.Len].
func (s *Sheet) Order(position int) string { return s.entries[position].fields.Order }

// Ticket returns the ticket at a position below [Sheet.Len]. It is valid only if the sheet has its postmark.
func (s *Sheet) Ticket(position int) *Ticket {
	e, slip := &s.entries[position].fields, s.head.Slip
	slip.Postmark = bytes.Clone(slip.Postmark)
	t := &Ticket{Code: s.code, Rules: e.Rules.clone(), Chain: s.head.Chain, Organiser: s.head.Organiser, Salt: e.Salt,
		Slip: &slip, Path: s.tree.Path(uint32(position))}
	t.Code.code.Number += uint64(position)
	if e.Entrants != nil {
		t.Entrants = new(*e.Entrants)
	}
	return t
}

// File returns the sheet's file. It shows every plan, and holds no key.
func (s *Sheet) File() []byte {
	file := jsonLine(s.head)
	for _, e := range s.entries {
		file = append(file, e.line...)
	}
	return file
}

// ReadSheet reads what [Sheet.File] wrote, and sees that its plans give its slip. It does not check the postmark.
func ReadSheet(chain *beacon.Chain, file []byte) (*Sheet, error) {
	var head sheetHead
	first, rest, _ := bytes.Cut(file, []byte("\n"))
	if err := parse("sheet", first, &head); err != nil {
		return nil, &LineError{1, err}
	} else if head.Version != version {
		return nil, fmt.Errorf("the sheet is of version %d, and this program knows only %d", head.Version, version)
	} else if head.Chain != chain.Hash() {
		return nil, fmt.Errorf("%w: the sheet is for the chain %v", beacon.ErrWrongChain, head.Chain)
	}
	var entries []*Entry
	for line := range bytes.Lines(rest) {
		var fields entryFields
		unread := json.Unmarshal(line, &fields) // which may be lax, since the root proves each plan
		e, err := fields.entry(line, nil)
		if unread != nil || err != nil {
			return nil, &LineError{len(entries) + 2, malformed("sheet", "the file is damaged")}
		}
		entries = append(entries, e)
	}
	if len(entries) > 0 && len(entries) == int(head.Slip.Count) {
		s := newSheet(chain, head.Organiser, head.Slip.Round, head.Slip.First, entries)
		if s.tree.Root() == head.Slip.Root {
			return s.With(head.Slip.Postmark), nil
		}
	}
	return nil, invalid("sheet", errors.New("its plans are not those of its slip"))
}
