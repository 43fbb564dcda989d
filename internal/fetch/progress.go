package fetch

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/upstream"
)

// WarnOf returns a [Config.Failed] that logs at most a line a minute for each server.
func WarnOf(log *slog.Logger) func(*upstream.Server, error) {
	var limits sync.Map
	return func(s *upstream.Server, err error) {
		limit, _ := limits.LoadOrStore(s, &rate.Sometimes{Interval: time.Minute})
		limit.(*rate.Sometimes).Do(func() { log.Warn("a server gave no good answer", "server", s.URL, "error", err) })
	}
}

const progressEvery = 5 * time.Second

// progress tells an operator how the holes are shrinking.
type progress struct {
	log     *slog.Logger
	at      time.Time
	missing [history.Parts]uint64
	shown   bool // the last line said that something is missing
}

func newProgress(log *slog.Logger) *progress { return &progress{log: log, at: time.Now()} }

// note writes a line now and then, if something has changed. The time left
// is that of the slowest part among those that are being fetched.
func (p *progress) note(v view, now time.Time) {
	elapsed := now.Sub(p.at)
	if elapsed < progressEvery {
		return
	}
	var attributes []any
	var left float64
	for _, part := range history.Tables {
		before, missing := p.missing[part], store.Count(v.missing[part])
		attributes, p.missing[part] = append(attributes, "missing_"+part.String(), missing), missing
		if missing < before {
			left = max(left, elapsed.Seconds()*float64(missing)/float64(before-missing))
		}
	}
	lacks := slices.ContainsFunc(v.missing[:], notEmpty)
	switch {
	case left > 0:
		p.log.Info("fetching history", append(attributes, "left", time.Duration(min(left, 1e9))*time.Second)...)
	case lacks && !p.shown:
		p.log.Info("fetching history", attributes...)
	case !lacks && p.shown:
		p.log.Info("history is complete", "round", v.round)
	}
	p.at, p.shown = now, lacks
}

// Lacking says in words what the store lacks, or returns "".
func (f *Fetcher) Lacking() string {
	known := f.KnownHeight()
	v := viewOf(f.Store)
	if v.certified == 0 {
		return "every block"
	}
	var parts []string
	if v.certified < known || v.tipLost {
		parts = append(parts, fmt.Sprintf("the newest block (height %d)", max(known, v.certified)))
	}
	if holes := Describe(byKind(v.missing)); holes != "" {
		parts = append(parts, holes)
	}
	return strings.Join(parts, ", and ")
}

func byKind(records [history.Parts]spans) map[store.Kind][]store.Span {
	kinds := map[store.Kind][]store.Span{}
	for _, part := range history.Tables {
		if len(records[part]) > 0 {
			kinds[part.Kind()] = records[part]
		}
	}
	return kinds
}

// Describe names some records in words, or returns "" if there are none.
func Describe(records map[store.Kind][]store.Span) string {
	const shown = 5
	numbered := [history.Parts]string{
		history.Seals: "heights", history.Openings: "rounds", history.Claims: "heights",
		history.Commitments: "epochs", history.Shares: "epochs",
	}
	var parts []string
	for _, part := range history.Tables {
		holes := records[part.Kind()]
		var words []string
		for _, hole := range holes[:min(shown, len(holes))] {
			if hole.Len() == 1 {
				words = append(words, fmt.Sprint(hole.First))
			} else {
				words = append(words, fmt.Sprintf("%d to %d", hole.First, hole.End-1))
			}
		}
		if len(holes) > shown {
			words = append(words, fmt.Sprintf("%d more", store.Count(holes[shown:])))
		}
		if len(words) > 0 {
			parts = append(parts, fmt.Sprintf("the %s of %s %s", part, numbered[part], strings.Join(words, ", ")))
		}
	}
	return strings.Join(parts, ", and ")
}
