package draw

// A lotto's plan reaches the chain only after its closing time, so its stamp cannot show that the ID is older. An
// announcement does: it is a claim of no draw, which holds the hash of the ID. The ID in turn fixes that claim's
// minute, so anybody can look it up.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// maxAhead is how many minutes before its closing time an ID can be announced, which is nearly four years.
const maxAhead = 1<<(32-aheadAt) - 1

// announcementOf returns nil if a claim's ID names no announcement.
func announcementOf(chain beacon.Hash, c *registry.Claim) *registry.Claim {
	ahead := uint32(traitsOf(c.Label) >> aheadAt)
	if ahead == 0 || ahead > c.Minute {
		return nil
	}
	id := c.ID(spec.Hash(chain))
	return &registry.Claim{Organiser: c.Organiser, Minute: c.Minute - ahead, Label: curve.Hash("announcement", id[:])}
}

// idOfAnnouncement returns the ID under which a verified stamp's draw may have been announced, if it names one.
func idOfAnnouncement(chain *beacon.Chain, stamp *beacon.Stamp) (beacon.DrawID, bool) {
	if stamp == nil || stamp.Claim == nil {
		return beacon.DrawID{}, false
	} else if announcement := announcementOf(chain.Hash(), claimIn(stamp.Claim)); announcement != nil {
		return beacon.DrawID(announcement.ID(spec.Hash(chain.Hash()))), true
	}
	return beacon.DrawID{}, false
}

// announcedAt returns the time by which the chain held a draw's ID, from the verified stamps of the draw and of
// its announcement. It is zero unless that was by the closing time.
func announcedAt(chain *beacon.Chain, stamp, announcement *beacon.Stamp) time.Time {
	if id, isNamed := idOfAnnouncement(chain, stamp); !isNamed || announcement == nil || announcement.ID != id {
		return time.Time{}
	}
	return inTime(chain, stamp.ID, announcement)
}

func inTime(chain *beacon.Chain, id beacon.DrawID, announcement *beacon.Stamp) time.Time {
	if announcement.Claim == nil || chain.Due(announcement.Round).After(id.Closes()) {
		return time.Time{}
	}
	return chain.Due(announcement.Round)
}

// A Stamper looks IDs up, as the client does.
type Stamper interface {
	Chain() *beacon.Chain
	Stamp(context.Context, beacon.DrawID) (*beacon.Stamp, error)
}

// FindAnnouncement returns the stamp that shows a draw's ID to be older than its closing time, or nil if there is none.
// The draw's own stamp may be nil. No result depends on it, so a caller may go on after an error.
func FindAnnouncement(ctx context.Context, from Stamper, stamp *beacon.Stamp) (*beacon.Stamp, error) {
	id, isNamed := idOfAnnouncement(from.Chain(), stamp)
	if !isNamed {
		return nil, nil
	}
	found, err := from.Stamp(ctx, id)
	if err != nil || announcedAt(from.Chain(), stamp, found).IsZero() {
		return nil, err
	}
	return found, nil
}

// takeAnnouncement checks a receipt's, by the lineage that the draw's own stamp has needed.
func (r *Receipt) takeAnnouncement(data []byte) (err error) {
	id, isNamed := idOfAnnouncement(r.Chain, r.Stamp)
	if isNamed {
		r.Announcement, err = r.Chain.VerifyStamp(id, data)
	}
	if errors.Is(err, beacon.ErrMalformed) {
		return err
	} else if r.Age().Announced.IsZero() {
		return invalid("announcement", errors.New("it does not show that the chain held this ID by its closing time"))
	}
	return nil
}

// An Announcement puts an ID on the chain before its tickets are sold.
type Announcement struct {
	Draw  beacon.DrawID // to print, once Check has passed
	Claim []byte        // for the client's Register
}

// Announce is [Organiser.ID] for an ID that checkers can date, so that no player has to vouch for it. The ID depends
// on the present minute too, so give it to [Organiser.PlanFor] later. The chain must know its present lookahead.
func (o *Organiser) Announce(chain *beacon.Chain, terms Terms, now time.Time) (*Announcement, error) {
	if _, err := o.ID(chain, terms); err != nil {
		return nil, err
	}
	p, _ := o.unchecked(chain, terms, nil) // which has just passed
	opens := beacon.DrawID(openMinute(chain, now)).Closes()
	soonest := now.Add(chain.Lookahead() + Notice(chain) + 3*time.Duration(chain.RoundsPerBlock())*chain.Period())
	p.Registration.Ahead = uint64(max(0, terms.Closes.Sub(opens)/time.Minute))
	if p.Registration.Ahead == 0 || terms.Closes.Before(soonest) {
		return nil, fmt.Errorf("it closes too soon to be announced; choose a minute after %s",
			soonest.UTC().Format(beacon.TimeLayout))
	} else if err := p.checkRegistration(); err != nil {
		return nil, err
	}
	signed := announcementOf(p.Chain, p.claim()).Sign(spec.Hash(p.Chain), o.key)
	return &Announcement{p.ID(), signed.Bytes()}, nil
}

// Check takes the final stamp that Register gave, and returns the time by which checkers will date the ID.
func (a *Announcement) Check(chain *beacon.Chain, stamp *beacon.Stamp) (time.Time, error) {
	at := inTime(chain, a.Draw, stamp)
	if at.IsZero() || registry.ID(stamp.ID) != claimIn(a.Claim).ID(spec.Hash(chain.Hash())) {
		return time.Time{}, errors.New("the chain did not take the ID in time; print no tickets with it, " +
			"check this machine's clock, and choose a later closing time")
	}
	return at, nil
}

// ErrOtherID reports terms or a key that do not give the ID on the tickets.
var ErrOtherID = errors.New("these terms and this key give another ID")

// PlanFor is [Organiser.Plan] for an ID that is on tickets already, whether or not it was announced.
func (o *Organiser) PlanFor(chain *beacon.Chain, id beacon.DrawID, terms Terms, list *List) (*Plan, error) {
	p, err := o.Plan(chain, terms, list)
	if err != nil || p.ID() == id {
		return p, err
	} else if !terms.Closes.Equal(id.Closes()) {
		return nil, ErrOtherID
	}
	// Trying every minute takes under a second, and leaves the organiser nothing more to keep.
	c, traits := p.claim(), p.traits()
	for ahead := uint64(1); ahead <= min(maxAhead, uint64(c.Minute)); ahead++ {
		setTraits(&c.Label, traits|ahead<<aheadAt)
		if beacon.DrawID(c.ID(spec.Hash(p.Chain))) == id {
			p.Registration.Ahead = ahead
			return p, nil
		}
	}
	return nil, ErrOtherID
}
