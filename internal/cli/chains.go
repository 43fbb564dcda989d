package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/ticket"
)

// readChains returns the file of chains, or nil if there is none, or the flags name mirrors themselves.
func (s *Servers) readChains() (*ticket.Chains, error) {
	path, named := s.chains, len(s.URLs) > 0 || s.pinned != ""
	if path == "" && !named {
		path = os.Getenv("TALLYGLASS_CHAINS")
	}
	if path == "" {
		return nil, nil
	} else if named {
		return nil, errors.New("--chains names the mirrors, so leave out --url and --pin")
	}
	data, err := ReadDocument(path)
	if err != nil {
		return nil, err
	}
	chains, err := ticket.ParseChains(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %v", path, err) // not wrapped, since it is no verdict on a draw
	}
	return chains, nil
}

type ChainPicker func(*ticket.Chains) (*ticket.Mirrors, error)

// Choose fills in --chain and --url from the file of chains, if that is used. A --chain goes before pick's choice.
func (s *Servers) Choose(pick ChainPicker) error {
	chains, err := s.readChains()
	if chains == nil {
		return err
	} else if s.Chain != "" {
		pick = WithHash(s.Chain)
	}
	m, err := pick(chains)
	if err == nil {
		s.chains, s.Chain, s.URLs = "", m.Chain.String(), m.URLs
	}
	return err
}

func ForRounds(c *ticket.Chains) (*ticket.Mirrors, error) { return c.All()[0], nil }
func ForDraws(c *ticket.Chains) (*ticket.Mirrors, error)  { return c.ForDraws(), nil }

func ForTicket(code draw.Code) ChainPicker {
	return func(c *ticket.Chains) (*ticket.Mirrors, error) { return c.ForTicket(code) }
}

func WithHash(hash string) ChainPicker {
	return func(c *ticket.Chains) (*ticket.Mirrors, error) {
		for _, m := range c.All() {
			if strings.EqualFold(m.Chain.String(), hash) {
				return m, nil
			}
		}
		return nil, fmt.Errorf("the file of chains does not have the chain %s", hash)
	}
}

// DialChosen is [Servers.Dial] for the chain that pick chooses, if there is a choice.
func (s *Servers) DialChosen(
	ctx context.Context, pick ChainPicker, options ...client.Option,
) (*client.Client, error) {
	if err := s.Choose(pick); err != nil {
		return nil, err
	}
	return s.Dial(ctx, options...)
}

// ForID picks the chain that has the last word on an ID.
func (s *Servers) ForID(ctx context.Context, id beacon.DrawID) ChainPicker {
	return func(chains *ticket.Chains) (*ticket.Mirrors, error) {
		c, err := chains.ForID(ctx, id, client.WithConfirmations(s.confirmations),
			LogFaults(IsUnconfirmed, "waiting for confirmations"))
		if err != nil {
			return nil, err
		}
		return WithHash(c.Chain().Hash().String())(chains)
	}
}
