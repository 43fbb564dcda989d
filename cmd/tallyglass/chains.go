package main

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
func (s *servers) readChains() (*ticket.Chains, error) {
	path, named := s.chains, len(s.urls) > 0 || s.pinned != ""
	if path == "" && !named {
		path = os.Getenv("TALLYGLASS_CHAINS")
	}
	if path == "" {
		return nil, nil
	} else if named {
		return nil, errors.New("--chains names the mirrors, so leave out --url and --pin")
	}
	data, err := readDocument(path)
	if err != nil {
		return nil, err
	}
	chains, err := ticket.ParseChains(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %v", path, err) // not wrapped, since it is no verdict on a draw
	}
	return chains, nil
}

type chainPicker func(*ticket.Chains) (*ticket.Mirrors, error)

// choose fills in --chain and --url from the file of chains, if that is used. A --chain goes before pick's choice.
func (s *servers) choose(pick chainPicker) error {
	chains, err := s.readChains()
	if chains == nil {
		return err
	} else if s.chain != "" {
		pick = withHash(s.chain)
	}
	m, err := pick(chains)
	if err == nil {
		s.chains, s.chain, s.urls = "", m.Chain.String(), m.URLs
	}
	return err
}

func forRounds(c *ticket.Chains) (*ticket.Mirrors, error) { return c.All()[0], nil }
func forDraws(c *ticket.Chains) (*ticket.Mirrors, error)  { return c.ForDraws(), nil }

func forTicket(code draw.Code) chainPicker {
	return func(c *ticket.Chains) (*ticket.Mirrors, error) { return c.ForTicket(code) }
}

func withHash(hash string) chainPicker {
	return func(c *ticket.Chains) (*ticket.Mirrors, error) {
		for _, m := range c.All() {
			if strings.EqualFold(m.Chain.String(), hash) {
				return m, nil
			}
		}
		return nil, fmt.Errorf("the file of chains does not have the chain %s", hash)
	}
}

// dialChosen is dial for the chain that pick chooses, if there is a choice.
func (s *servers) dialChosen(
	ctx context.Context, pick chainPicker, options ...client.Option,
) (*client.Client, error) {
	if err := s.choose(pick); err != nil {
		return nil, err
	}
	return s.dial(ctx, options...)
}

// forID picks the chain that has the last word on an ID.
func (s *servers) forID(ctx context.Context, id beacon.DrawID) chainPicker {
	return func(chains *ticket.Chains) (*ticket.Mirrors, error) {
		c, err := chains.ForID(ctx, id, client.WithConfirmations(s.confirmations),
			logFaults(isUnconfirmed, "waiting for confirmations"))
		if err != nil {
			return nil, err
		}
		return withHash(c.Chain().Hash().String())(chains)
	}
}
