package doctor

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/mirror"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/host"
)

// Mirror runs the checks of a mirror.
func Mirror(ctx context.Context, c mirror.Config) []Finding {
	var f findings
	if c.Keeper != "" {
		f.keeperSocket(c.Keeper)
	}
	if len(c.Upstreams) == 0 {
		f.add("upstreams", OK, "none, since the chain is retired")
		f.mirrorFiles(c.Limits)
		return f
	}
	var offsets []time.Duration
	var views []status.Report
	serving, pinServes := 0, false
	for _, server := range c.Upstreams {
		chain, err := server.Chain(ctx, c.Hash)
		if err != nil {
			f.add("upstreams", Warn, "%s: %v", server.URL, err)
			continue
		}
		c.Chain, serving, pinServes = chain, serving+1, pinServes || server.URL == c.Pinned
		if report, err := server.Status(ctx); err == nil {
			offsets = append(offsets, time.Until(report.Time))
			views = append(views, report)
		}
	}
	switch {
	case serving == 0:
		f.add("upstreams", Fail, "none serves chain %v; check --chain and --upstream", c.Hash)
	case 2*serving <= len(c.Upstreams) && !pinServes:
		f.add("upstreams", Fail, "only %d of %d serve this chain, and a start needs over half, or a pinned one; "+
			"leave out those that have gone, or --pin your own member", serving, len(c.Upstreams))
	case 2*(serving-c.Chain.Newest().Faults()) <= len(c.Upstreams):
		f.add("upstreams", Warn, "only %d of %d serve this chain, so faults could leave no majority; "+
			"name %d, of different operators", serving, len(c.Upstreams), 2*c.Chain.Newest().Faults()+1)
	default:
		f.add("upstreams", OK, "%d of %d serve this chain", serving, len(c.Upstreams))
	}
	if len(views) > 0 {
		// The one that is furthest on, since a member that is cut off sees a halt of its own.
		f.beacon(slices.MaxFunc(views, func(a, b status.Report) int { return cmp.Compare(a.Round, b.Round) }))
	}
	f.clock(offsets, 1500*time.Millisecond) // a report may be that old
	f.access(c.Dir, always)
	f.disk(c.Dir, c.Chain)
	f.mirrorFiles(c.Limits)
	return f
}

// fewestPlaces is the least that the default number of connections may be cut to without a failure.
const fewestPlaces = 18000

func (f *findings) mirrorFiles(l api.Limits) {
	limit := host.FileLimit()
	places := l.Connections - (l.Files() - limit)
	if l.Connections != api.MirrorLimits().Connections || places < fewestPlaces || places >= l.Connections {
		f.files(l.Files())
		return
	}
	f.add("files", Warn, "%d may be open, which allows only %d connections; raise ulimit -n or LimitNOFILE to %d",
		limit, places, l.Files())
}
