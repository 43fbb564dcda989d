package calls

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/ticket"
)

// organising marks a call that needs the organiser's key.
func organising(answer call) call {
	return func(s *Server, ctx context.Context, request []byte) (any, error) {
		if s.office == nil {
			return nil, errors.New("this relay gives out no tickets and registers no draws; start it with --office")
		}
		return answer(s, ctx, request)
	}
}

type submitRequest struct {
	draw.Rules
	draw.Names
	Closes     time.Time `json:"closes"`
	Order      string    `json:"order"`
	Postmarked bool      `json:"postmarked"`
}

func (s *Server) submit(ctx context.Context, r submitRequest) (any, error) {
	list, err := r.List()
	if err != nil {
		return nil, err
	}
	order := ticket.Order{ID: r.Order, Rules: r.Rules, List: list, Postmarked: r.Postmarked, Closes: r.Closes}
	return s.office.Sell(ctx, order)
}

type soldRequest struct {
	Since time.Time  `json:"since"`
	After *draw.Code `json:"after"`
}

// salesPage is how many sales one answer has.
const salesPage = 10_000

func (s *Server) sold(_ context.Context, r soldRequest) (any, error) {
	page := struct {
		Sales  []ticket.Sale `json:"sales"`
		More   bool          `json:"more"`
		Faults []string      `json:"faults"`
	}{Sales: []ticket.Sale{}, Faults: []string{}}
	for sale, err := range s.office.Sold(r.Since, r.After) {
		page.More = len(page.Sales) == salesPage
		switch {
		case page.More:
			return page, nil
		case err == ticket.ErrNotOurs:
			return nil, fmt.Errorf("after: %w since that time", err)
		case err != nil:
			page.Faults = append(page.Faults, err.Error())
		default:
			page.Sales = append(page.Sales, sale)
		}
	}
	return page, nil
}

type proveRequest struct {
	Code string `json:"code"`
}

func (s *Server) prove(ctx context.Context, r proveRequest) (any, error) {
	code, err := draw.ParseCode(r.Code)
	if err != nil {
		return nil, err
	}
	return s.office.Prove(ctx, code)
}

type resultRequest struct {
	Code string `json:"code"`
	draw.Names
}

func (r resultRequest) query() (q draw.Query, err error) {
	q.Code, err = draw.ParseCode(r.Code)
	if err == nil {
		q.List, err = r.List()
	}
	return q, err
}

func (s *Server) result(ctx context.Context, r resultRequest) (any, error) {
	q, err := r.query()
	if err != nil {
		return nil, err
	}
	return s.office.Result(ctx, q.Code, q.List)
}

type findRequest struct {
	resultRequest
	Receipt json.RawMessage `json:"receipt"`
	Wait    bool            `json:"wait"`
}

func (s *Server) find(ctx context.Context, r findRequest) (any, error) {
	q, err := r.query()
	if err == nil && r.Receipt != nil {
		q.Ticket, err = draw.ParseTicket(r.Receipt)
	}
	if err != nil {
		return nil, err
	} else if r.Wait {
		return s.checker.Wait(ctx, q)
	}
	return s.checker.Find(ctx, q)
}

type offerRequest struct {
	Ticket json.RawMessage `json:"ticket"`
	draw.Names
}

func (s *Server) acceptTicket(ctx context.Context, r offerRequest) (any, error) {
	t, err := draw.ParseTicket(r.Ticket)
	if err != nil {
		return nil, err
	}
	list, err := r.List()
	if list != nil {
		err = t.CheckList(list)
	}
	if err == nil {
		err = s.checker.Accept(ctx, t)
	}
	if t.Slip == nil {
		t.Path = nil // it has not been checked
	}
	return t, err
}

type seriesRequest struct {
	draw.Rules
	First time.Time `json:"first"`
	Every uint32    `json:"every_s"`
	Draws int       `json:"draws"`
}

// series registers nothing, so that the caller can store the ticket before anybody can look its draws up.
func (s *Server) series(ctx context.Context, r seriesRequest) (any, error) {
	if err := s.office.Copied(); err != nil {
		return nil, err
	} else if _, err := s.client.Lookahead(ctx); err != nil { // a motion may have changed it
		return nil, err
	}
	chain, now := s.client.Chain(), time.Now()
	return s.organiser.Series(chain, draw.SeriesTerms{
		Rules: r.Rules,
		Name:  rand.Text(),
		First: cmp.Or(r.First, draw.SoonestSeries(chain, now)),
		Every: time.Duration(r.Every) * time.Second,
		Parts: r.Draws,
	}, now)
}

type ticketRequest struct {
	Ticket json.RawMessage `json:"ticket"`
}

// register answers with what has become of the ticket's own draw, which is void if the series came too late for it.
func (s *Server) register(ctx context.Context, r ticketRequest) (any, error) {
	t, err := draw.ParseTicket(r.Ticket)
	if err := cmp.Or(s.office.Copied(), err); err != nil {
		return nil, err
	}
	claim, err := s.organiser.SignSeries(t)
	if err := cmp.Or(t.Code.CheckChain(s.client.Chain().Hash()), err); err != nil {
		return nil, err
	}
	stamp, err := s.client.Register(ctx, claim)
	if err != nil {
		return nil, err
	} else if stamp.Claim == nil || !bytes.HasPrefix(claim, stamp.Claim) {
		return nil, fmt.Errorf("%w: its series can no longer be registered", ticket.ErrWithheld)
	}
	return s.checker.Find(ctx, draw.Query{Code: t.Code, Ticket: t})
}

func (s *Server) nextTicket(_ context.Context, r ticketRequest) (any, error) {
	t, err := draw.ParseTicket(r.Ticket)
	if err != nil {
		return nil, err
	}
	return t.Next(time.Now())
}
