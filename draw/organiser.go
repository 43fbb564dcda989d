package draw

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/spec"
)

// An Organiser is the private key with which plans are registered. Only its holder can register
// a plan for one of its IDs, so whoever loses it can no longer hold the draws that it has announced.
type Organiser struct{ key ed25519.PrivateKey }

type organiserJSON struct {
	Organiser beacon.Hash `json:"organiser"`
	Seed      beacon.Hash `json:"seed"`
}

// NewOrganiser makes a new key.
func NewOrganiser() *Organiser {
	_, key, _ := ed25519.GenerateKey(rand.Reader) // that reader never fails
	return &Organiser{key}
}

// ParseOrganiser reads what [Organiser.File] wrote.
func ParseOrganiser(data []byte) (*Organiser, error) {
	var doc organiserJSON
	if parse("key", data, &doc) != nil { // its error could quote the secret
		return nil, fmt.Errorf("%w key: this is not an organiser's key file", beacon.ErrMalformed)
	}
	o := &Organiser{ed25519.NewKeyFromSeed(doc.Seed[:])}
	if o.Key() != doc.Organiser {
		return nil, invalid("key", errors.New("its two halves do not belong together"))
	}
	return o, nil
}

// File returns the key's file, which is secret.
func (o *Organiser) File() []byte {
	data, _ := json.Marshal(organiserJSON{o.Key(), beacon.Hash(o.key.Seed())}) // of two hashes
	return append(data, '\n')
}

// Key returns the public key, which the chain holds with each claim.
func (o *Organiser) Key() beacon.Hash { return beacon.Hash(o.key.Public().(ed25519.PublicKey)) }

// Terms are all that an ID fixes. Only the list can come later.
type Terms struct {
	Rules
	Name   string    // tells apart draws that are otherwise alike, and may be empty
	Closes time.Time // a whole minute, after which no entry or bet may be taken
	At     time.Time // if it is not zero, the draw waits for the first round that is due from then
}

// Soonest returns the closing time for a list that is ready now. An earlier one would not bring the draw
// forward, because the blocks of the next lookahead are made already. It would only leave less time to publish the ID.
// However short the lookahead, it leaves three blocks to register the plan in, and 15 seconds.
func Soonest(chain *beacon.Chain, now time.Time) time.Time {
	closes := now.Add(chain.Lookahead()).Truncate(time.Minute)
	least := now.Add(max(15*time.Second, 3*time.Duration(chain.RoundsPerBlock())*chain.Period()))
	if !closes.After(least) {
		closes = least.Truncate(time.Minute).Add(time.Minute)
	}
	return closes.UTC()
}

// ID returns the ID that a plan with these terms will have, whatever its list.
func (o *Organiser) ID(chain *beacon.Chain, terms Terms) (beacon.DrawID, error) {
	var list *List
	if terms.Method.drawsEntrants() { // terms that the longest list cannot meet could only end in a void
		list = &List{summary: Summary{Layout: Layout{Format: Text}, Count: MaxEntrants, Weight: MaxEntrants}}
	}
	p, err := o.unchecked(chain, terms, list)
	if err != nil {
		return beacon.DrawID{}, err
	}
	return p.ID(), p.check()
}

// Plan makes the plan of a draw that is to be registered. For [Integers] and [Drums], the
// list is the file of bets in the format [Text], or nil. The same arguments give the same plan.
func (o *Organiser) Plan(chain *beacon.Chain, terms Terms, list *List) (*Plan, error) {
	p, err := o.unchecked(chain, terms, list)
	if err == nil {
		err = p.checkWith(list)
	}
	if err != nil {
		return nil, err
	}
	return p, nil
}

func (o *Organiser) unchecked(chain *beacon.Chain, terms Terms, list *List) (*Plan, error) {
	r := &Registration{Organiser: o.Key(), Name: terms.Name, Closes: terms.Closes.UTC().Format(beacon.TimeLayout)}
	p := &Plan{Version: version, Rules: terms.Rules, Chain: chain.Hash(), Registration: r}
	minute, err := r.minute()
	if err != nil {
		return nil, err
	}
	// The salt keeps the name and title from being guessed from the chain. It is derived, so that nothing has to be
	// kept between printing an ID and registering its plan.
	r.Salt = curve.Hash("draw-salt", o.key.Seed(), p.Chain[:], binary.BigEndian.AppendUint32(nil, minute), str(r.Name))
	earliest := chain.EarliestRound(p.ID())
	round := max(earliest, chain.RoundAt(terms.At.Add(-time.Nanosecond))+1)
	r.Wait = round - earliest
	if !terms.At.IsZero() && terms.At.Before(terms.Closes) {
		return nil, fmt.Errorf("a draw cannot come before its closing time, which is %s", r.Closes)
	} else if round > chain.LastRound() {
		return nil, fmt.Errorf("the chain's last round is %d", chain.LastRound())
	}
	if list != nil {
		p.Entrants = new(list.summary)
	}
	return p, nil
}

// Sign returns a plan's signed claim, for the client's Register. Once it has been sent, no
// other list can count for that ID, so check the list first.
func (o *Organiser) Sign(p *Plan) ([]byte, error) {
	if err := p.check(); err != nil {
		return nil, invalid("plan", err)
	}
	if p.Registration == nil || p.Registration.Organiser != o.Key() {
		return nil, errors.New("the plan does not name this organiser")
	}
	signed := p.claim().Sign(spec.Hash(p.Chain), o.key)
	return signed.Bytes(), nil
}

// A Registration is what a registered plan has in place of a round, which its stamp gives.
type Registration struct {
	Organiser beacon.Hash `json:"organiser"`
	Name      string      `json:"name"`
	Salt      beacon.Hash `json:"salt"`
	Closes    string      `json:"closes"` // in beacon.TimeLayout
	Wait      uint64      `json:"wait"`   // in rounds, after the earliest
	// Ahead is how many minutes before the closing time the ID's [Announcement] is, if it has one.
	Ahead uint64 `json:"ahead,omitempty"`
}

// minute returns the closing time as a claim holds it.
func (r *Registration) minute() (uint32, error) {
	closes, _ := time.Parse(beacon.TimeLayout, r.Closes) // a failure gives a time that is refused below
	minute := uint32(closes.Unix() / 60)
	if time.Unix(60*int64(minute), 0).UTC().Format(beacon.TimeLayout) != r.Closes {
		return 0, fmt.Errorf("a closing time is a whole minute from 1970 on, not %.40q", r.Closes)
	}
	return minute, nil
}

func (p *Plan) checkRegistration() error {
	r := p.Registration
	if p.Round != 0 || p.Due != "" {
		return errors.New("a registered plan names no round, since its stamp gives that")
	}
	if r.Wait > math.MaxUint32 {
		return fmt.Errorf("a draw waits at most %d rounds", uint32(math.MaxUint32))
	}
	if err := printable([]byte(r.Name)); err != nil {
		return fmt.Errorf("the draw's name %w", err)
	}
	minute, closesErr := r.minute()
	if closesErr == nil && r.Ahead > min(maxAhead, uint64(minute)) {
		return errors.New("an ID is announced less than four years before it closes")
	}
	_, numbersErr := p.numbers()
	return cmp.Or(closesErr, numbersErr)
}
