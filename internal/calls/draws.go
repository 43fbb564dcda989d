package calls

// These calls are the organiser's steps of a draw. None keeps anything, so each may be repeated, also at another relay.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/draw/importer"
	"tallyglass.example/tallyglass/internal/secrecy"
)

// entries are a draw's list, in one of three forms.
type entries struct {
	draw.Names
	Bets []string `json:"bets"`
	File *string  `json:"file"` // a plain list, in the layout that its plan states
}

func (e entries) read(layout draw.Layout) (*draw.List, error) {
	hasNames := len(e.Names.Names)+len(e.Weights) > 0
	switch {
	case (hasNames && e.Bets != nil) || (e.File != nil && (hasNames || e.Bets != nil)):
		return nil, errors.New(`give only one of "names", "bets" and "file"`)
	case e.File != nil:
		return draw.ReadList(strings.NewReader(*e.File), layout)
	case e.Bets != nil && len(e.Bets) == 0:
		return nil, errors.New(`"bets" is empty; leave it out to bind none`)
	case e.Bets != nil:
		return draw.Names{Names: e.Bets}.List()
	}
	return e.List()
}

// boundBy returns the plan's list, which is nil if that is of bets and was left out.
func (e entries) boundBy(plan *draw.Plan) (*draw.List, error) {
	list, err := e.read(cmp.Or(plan.Entrants, &draw.Summary{Layout: draw.Layout{Format: draw.Text}}).Layout)
	if err != nil {
		return nil, err
	}
	return list, plan.CheckList(list)
}

type termsRequest struct {
	draw.Rules
	Name   string    `json:"name"`
	Closes time.Time `json:"closes"`
	At     time.Time `json:"at"`
}

func (r termsRequest) terms() draw.Terms {
	return draw.Terms{Rules: r.Rules, Name: r.Name, Closes: r.Closes, At: r.At}
}

type idRequest struct {
	termsRequest
	Announce *bool `json:"announce"`
}

func (s *Server) drawID(ctx context.Context, r idRequest) (any, error) {
	if r.Closes.IsZero() {
		return nil, errors.New(`give the minute at which it "closes", such as 2030-01-31T19:00:00Z`)
	} else if r.Announce == nil || *r.Announce {
		return s.announce(ctx, r.terms())
	}
	id, err := s.organiser.ID(s.client.Chain(), r.terms())
	return map[string]any{"draw": id.String()}, err
}

func (s *Server) announce(ctx context.Context, terms draw.Terms) (any, error) {
	_, err := s.client.Lookahead(ctx) // a motion may have changed it
	if err := cmp.Or(s.office.Copied(), err); err != nil {
		return nil, err
	}
	announcement, err := s.organiser.Announce(s.client.Chain(), terms, time.Now())
	if err != nil {
		return nil, err
	}
	stamp, err := s.client.Register(ctx, announcement.Claim)
	if err != nil {
		return nil, err
	}
	at, err := announcement.Check(s.client.Chain(), stamp)
	return map[string]any{"draw": announcement.Draw.String(), "announced": at.Format(beacon.TimeLayout)}, err
}

type planRequest struct {
	termsRequest
	draw.Names
	Bets  []string `json:"bets"`
	Keep  []int    `json:"keep"` // the bets, from 1, that count though they are in doubt
	Draw  string   `json:"draw"`
	Round uint64   `json:"round"`
}

func (r planRequest) list() (*draw.List, error) {
	isOfBets := r.Method == draw.Drums || r.Method == draw.Integers
	switch {
	case isOfBets && len(r.Names.Names) > 0:
		return nil, errors.New(`a draw of numbers has "bets", and no "names"`)
	case r.Bets != nil:
		if err := r.CheckGame(); err != nil {
			return nil, err
		}
	}
	list, err := entries{Names: r.Names, Bets: r.Bets}.read(draw.Layout{})
	if err != nil || r.Bets == nil {
		return list, err
	} else if doubts := importer.CheckBets(list, importer.Answers{Keep: r.Keep}, r.Rules); len(doubts) > 0 {
		return nil, fmt.Errorf(`%s; mend that bet, or if the game's rules allow it, name its row in "keep"`, doubts[0].Text)
	}
	return list, nil
}

// plan registers nothing, so that the caller can store the plan first.
func (s *Server) plan(ctx context.Context, r planRequest) (any, error) {
	list, err := r.list()
	if err != nil {
		return nil, err
	}
	var plan *draw.Plan
	switch {
	case r.Round != 0:
		plan, err = s.unregistered(ctx, r, list)
	case s.organiser == nil:
		err = errors.New(`this relay has no organiser's key; start it with --office, or name a "round"`)
	case r.Draw != "":
		plan, err = s.forID(r, list)
	default:
		plan, err = s.withNewID(ctx, r.terms(), list)
	}
	if err != nil {
		return nil, err
	}
	return PlanValues(plan), nil
}

func (s *Server) unregistered(ctx context.Context, r planRequest, list *draw.List) (*draw.Plan, error) {
	if r.Name != "" || !r.Closes.IsZero() || !r.At.IsZero() || r.Draw != "" {
		return nil, errors.New(`a plan with a "round" is not registered, so it takes no other time, no "name" and no "draw"`)
	}
	plan, err := draw.Commit(s.client.Chain(), r.Round, time.Now(), r.Rules, list)
	if err != nil {
		return nil, err
	}
	return plan, secrecy.Check(ctx, s.client, r.Round)
}

func (s *Server) forID(r planRequest, list *draw.List) (*draw.Plan, error) {
	id, err := ParseID(`"draw"`, r.Draw)
	if err != nil {
		return nil, err
	}
	r.Closes = cmp.Or(r.Closes, id.Closes())
	plan, err := s.organiser.PlanFor(s.client.Chain(), id, r.terms(), list)
	switch {
	case errors.Is(err, draw.ErrOtherID):
		return nil, fmt.Errorf(`%w than "draw"; give just those that /draw/id had`, err)
	case err != nil:
		return nil, err
	case id.Closes().After(time.Now()):
		return nil, fmt.Errorf("its sales are open until %s, and only the first plan counts", plan.Registration.Closes)
	}
	return plan, nil
}

func (s *Server) withNewID(ctx context.Context, terms draw.Terms, list *draw.List) (*draw.Plan, error) {
	if _, err := s.client.Lookahead(ctx); err != nil { // a motion may have changed it
		return nil, err
	}
	chain := s.client.Chain()
	if terms.Closes.IsZero() {
		terms.Rules, terms.Closes = terms.FittedTo(list), draw.Soonest(chain, time.Now())
	} else if !terms.Closes.After(time.Now()) {
		return nil, errors.New(`that closing time has passed; if the entrants had its ID by then, give that as "draw"`)
	}
	plan, err := s.organiser.Plan(chain, terms, list)
	if err != nil {
		return nil, err
	}
	return plan, secrecy.Check(ctx, s.client, chain.EarliestRound(plan.ID()))
}

type withPlan struct {
	Plan json.RawMessage `json:"plan"`
}

func (r withPlan) parse(chain *beacon.Chain) (*draw.Plan, error) {
	if r.Plan == nil {
		return nil, errors.New(`give the "plan" from /draw/plan`)
	}
	plan, err := draw.ParsePlan(r.Plan)
	if err != nil {
		return nil, err
	}
	return plan, plan.CheckChain(chain)
}

func (s *Server) registerDraw(ctx context.Context, r withPlan) (any, error) {
	chain := s.client.Chain()
	plan, err := r.parse(chain)
	if err := cmp.Or(s.office.Copied(), err); err != nil {
		return nil, err
	}
	claim, err := s.organiser.Sign(plan)
	if err != nil {
		return nil, err
	}
	stamp, err := s.client.Register(ctx, claim)
	if err != nil {
		return nil, err
	}
	round, err := plan.RoundOf(chain, stamp)
	return map[string]any{"draw": plan.ID().String(), "round": round, "due": dueOf(chain, round)}, err
}

type runRequest struct {
	withPlan
	entries
	Extra uint64 `json:"extra"`
}

func (s *Server) run(ctx context.Context, r runRequest) (any, error) {
	chain := s.client.Chain()
	plan, err := r.parse(chain)
	if err != nil {
		return nil, err
	}
	list, err := r.boundBy(plan) // all that can be refused is refused before the wait
	if err := cmp.Or(err, plan.CheckExtra(r.Extra)); err != nil {
		return nil, err
	}
	var stamp *beacon.Stamp
	if plan.Registration != nil {
		_, stamp, err = s.lookUp(ctx, plan.ID())
	}
	if err != nil {
		return nil, err
	}
	number, err := plan.RoundOf(chain, stamp)
	if err != nil {
		return nil, err
	}
	round, err := Confirmed(ctx, s.client, number)
	if err != nil {
		return nil, err
	}
	receipt, err := plan.Run(chain, stamp, round, list, r.Extra)
	if err == nil {
		receipt.Announcement, _ = draw.FindAnnouncement(ctx, s.client, stamp) // no result depends on it
	}
	return receipt, err
}

type entryRequest struct {
	withPlan
	entries
	Entrant string `json:"entrant"`
	Ticket  string `json:"ticket"`
	All     bool   `json:"all"`
}

func (s *Server) proveEntry(_ context.Context, r entryRequest) (any, error) {
	if asked := []bool{r.Entrant != "", r.Ticket != "", r.All}; len(slices.DeleteFunc(asked, isFalse)) != 1 {
		return nil, errors.New(`give one of "entrant", "ticket" and "all"`)
	}
	plan, err := r.parse(s.client.Chain())
	if err != nil {
		return nil, err
	}
	list, err := r.boundBy(plan)
	switch {
	case err != nil:
		return nil, err
	case list == nil:
		return nil, errors.New(`give the "bets" that the plan binds`)
	case r.All:
		return lines(func(w io.Writer) error { return plan.WriteProofs(w, list) }), nil
	case r.Ticket != "":
		proofs, err := importer.ProveBets(plan, list, r.Ticket)
		return map[string]any{"proofs": proofs}, err
	}
	proof, err := plan.Prove(list, r.Entrant)
	return map[string]any{"proofs": []*draw.Proof{proof}}, err
}

func isFalse(b bool) bool { return !b }
