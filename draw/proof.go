package draw

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"tallyglass.example/tallyglass/beacon"
)

// A Proof shows one entrant that a plan's list has them. It names nobody else.
// In a file of bets, the name is the whole line, with the ticket and its numbers.
type Proof struct {
	Plan     Plan          `json:"plan"`
	Position uint64        `json:"position"` // from 0
	Name     string        `json:"name"`
	Weight   uint64        `json:"weight"`
	Salt     beacon.Hash   `json:"salt"`
	Path     []beacon.Hash `json:"path"`
}

// ErrNotListed reports a name that is not on the list.
var ErrNotListed = errors.New("not on the list")

func (p *Plan) checkProvable(list *List) error {
	if p.Entrants == nil {
		return errors.New("this plan binds no list of entrants or bets")
	} else if list == nil {
		return ErrNeedList
	}
	return p.CheckList(list)
}

// Prove returns the proof for the entrant with exactly this name. For many, use [Plan.WriteProofs].
func (p *Plan) Prove(list *List, name string) (*Proof, error) {
	if err := p.checkProvable(list); err != nil {
		return nil, err
	}
	for i := range list.Len() {
		if list.Name(i) == name {
			return &Proof{*p, uint64(i), name, list.Weight(i), list.tree.salt(i), list.tree.path(list, i)}, nil
		}
	}
	return nil, fmt.Errorf("%q is %w", name, ErrNotListed)
}

// ProveEach returns the proofs for the entrants that are wanted, if any, and hashes no part of the list twice.
func (p *Plan) ProveEach(list *List, isWanted func(name string) bool) (proofs []*Proof, _ error) {
	if err := p.checkProvable(list); err != nil {
		return nil, err
	}
	var pathFrom func(int) []beacon.Hash
	for i, page := 0, -1; i < list.Len(); i++ {
		if !isWanted(list.Name(i)) {
			continue
		} else if page != i/pageSize {
			page = i / pageSize
			pathFrom = list.tree.pathsIn(page, list.tree.appendLeaves(nil, list, page))
		}
		proofs = append(proofs, &Proof{*p, uint64(i), list.Name(i), list.Weight(i), list.tree.salt(i), pathFrom(i)})
	}
	return proofs, nil
}

// JSON returns the proof's file.
func (p *Proof) JSON() []byte { return render(p) }

// VerifyProof decodes a proof, and checks it against the plan's hash (see [Trust])
// and the chain's. Both are needed: a place on the list is worth nothing if the
// organiser runs the beacon.
func VerifyProof(data []byte, trust Trust) (*Proof, error) {
	p := new(Proof)
	if err := parse("proof", data, p); err != nil {
		return nil, err
	}
	if p.Path == nil {
		return nil, malformed("proof", "its path is null")
	}
	if err := p.Plan.check(); err != nil {
		return nil, invalid("plan", err)
	}
	if err := trust.checkPlanAndChain("proof", &p.Plan); err != nil {
		return nil, err
	}
	list := p.Plan.Entrants
	if list == nil || strings.TrimSpace(p.Name) == "" || printable([]byte(p.Name)) != nil ||
		p.Weight < 1 || p.Weight > list.mostTickets() || p.Position >= list.Count || !p.reaches(list) {
		return nil, invalid("proof", errors.New("the plan's list does not have this entrant"))
	}
	return p, nil
}

// VerifyProofs is [VerifyProof] for a file of one or more, such as those of a ticket with several bets.
func VerifyProofs(data []byte, trust Trust) (proofs []*Proof, _ error) {
	in, seen := json.NewDecoder(bytes.NewReader(data)), map[uint64]bool{}
	for start := int64(0); proofs == nil || len(bytes.TrimSpace(data[start:])) > 0; start = in.InputOffset() {
		var document json.RawMessage
		if err := in.Decode(&document); err != nil {
			return nil, malformed("proof", err)
		}
		p, err := VerifyProof(document, trust)
		if err != nil {
			return nil, err
		} else if !seen[p.Position] { // or a bet would win twice
			proofs, seen[p.Position] = append(proofs, p), true
		}
	}
	return proofs, nil
}

// mostTickets leaves one ticket for each other entrant. A look-up draws with equal chances if the weight is
// the count, and needs no list for that. An organiser could otherwise prove five tickets to one who has one.
func (s *Summary) mostTickets() uint64 { return s.Weight - s.Count + 1 }

// reaches reports whether the path leads from the entrant to the root, with nothing left over.
func (p *Proof) reaches(list *Summary) bool {
	node, path := leaf(hideName(p.Salt, p.Name), p.Weight), p.Path
	for i, m := p.Position, list.Count; m > 1; i, m = i/2, (m+1)/2 {
		switch {
		case i^1 >= m: // no partner
		case len(path) == 0:
			return false
		case i%2 == 1:
			node, path = parent(path[0], node), path[1:]
		default:
			node, path = parent(node, path[0]), path[1:]
		}
	}
	return len(path) == 0 && node == list.Root
}
