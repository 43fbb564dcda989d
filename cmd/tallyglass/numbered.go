package main

import (
	"context"
	"errors"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/cli"
)

var errNoRound = errors.New("give the round's number with --round; rounds count from 1")

// numbered fetches the round that a result or a locked file depends on. That is never just the latest.
func (f *getFlags) numbered(ctx context.Context, number uint64) (*beacon.Round, error) {
	if number == 0 {
		return nil, errNoRound
	}
	var options []client.Option
	if f.wait {
		options = append(options, cli.Warnings())
	}
	c, err := f.Dial(ctx, options...)
	if err != nil {
		return nil, err
	}
	return f.round(ctx, c, number)
}
