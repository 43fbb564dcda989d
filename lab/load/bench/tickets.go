package bench

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"tallyglass.example/tallyglass/lab/load/draws"
)

// listOffices has every server list the offices, if a stranger is to flood them. Otherwise none needs to be listed.
func (b *bench) listOffices() {
	if b.Shop.Flood == 0 {
		return
	}
	var flags []string
	for _, key := range b.Shop.Keys(b.chain.Hash()) {
		flags = append(flags, "--organiser", key.Key().String())
	}
	for _, p := range b.net.All() {
		p.Argv = append(p.Argv, flags...)
	}
}

// sellTickets runs this host's part of the offices. They are dealt out to the hosts of the load, and use the same mirrors.
func (b *bench) sellTickets(ctx context.Context, begin, end time.Time) (*draws.Sales, error) {
	stall := draws.Stall{Shop: b.Shop, Of: 1, Chain: b.chain, URLs: b.Load.URLs, Dir: filepath.Join(b.net.Dir, "offices")}
	if len(b.Hosts) > 0 {
		hosts := b.carriers()
		stall.Index, stall.Of = slices.Index(hosts, b.Host), len(hosts)
	}
	return stall.Run(ctx, begin, end)
}
