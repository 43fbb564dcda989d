package cli

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
)

// Servers are the flags of the commands that read from a beacon.
type Servers struct {
	Chain          string
	pinned, chains string
	committee      *string // nil unless it is given, so that an empty one is refused
	URLs           []string
	confirmations  int
	// ReadsRounds is for the commands that go on without their confirmations. The others are about draws, and wait.
	ReadsRounds bool
}

func (s *Servers) AddFlags(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&s.URLs, "url", nil, "a mirror's `URL`; repeat it to survive bad mirrors")
	// A pin keeps one stream at a trusted mirror. With 39 of 47 mirrors hostile, the longest simulated wait was 2.3 s
	// with it and 7.8 s without. It is off because only the user knows whom to trust. Pin a mirror that you run. See
	// journal/following.md.
	cmd.Flags().StringVar(&s.pinned, "pin", "", "the `URL` of a trusted mirror, which counts for a majority")
	// With a number, retired keys can forge nothing unless their thief runs that many of the mirrors. It is off because
	// rounds would then stop whenever too many were dead. Give it if that costs you less. See journal/clients-hearing.md.
	cmd.Flags().IntVar(&s.confirmations, "confirmations", 0, "wait until `N` mirrors confirm; draws wait for a majority")
	cmd.Flags().StringVar(&s.Chain, "chain", "", "the chain's `HASH`, from a source that you trust")
	cmd.Flags().StringVar(&s.chains, "chains", "",
		"a trusted `FILE` of chains and mirrors, in place of --url and --chain (default $TALLYGLASS_CHAINS)")
	// With a committee, retired keys can forge nothing even if every mirror lies, a gain that has no figure. It is off
	// because a first run knows no committee. Give it whenever an earlier run has verified one. See journal/lineage.md.
	cmd.Flags().Func("committee", "refuse a lineage that lacks the committee with this `HASH`", func(hash string) error {
		s.committee = &hash
		return nil
	})
}

func (s *Servers) Dial(ctx context.Context, options ...client.Option) (*client.Client, error) {
	if err := s.Choose(ForRounds); err != nil {
		return nil, err
	}
	if s.pinned != "" {
		options = append(options, client.WithPinned(s.pinned))
	} else if len(s.URLs) == 0 {
		return nil, errors.New("name a mirror with --url")
	}
	hash, err := ChainFlag(s.Chain)
	if err != nil {
		return nil, err
	}
	if s.committee != nil {
		var committee beacon.Hash
		if err := committee.UnmarshalText([]byte(*s.committee)); err != nil {
			return nil, fmt.Errorf("--committee: %w", err)
		}
		options = append(options, client.WithCommittee(committee))
	}
	if s.confirmations != 0 || !s.ReadsRounds {
		options = append(options, client.WithConfirmations(s.confirmations), LogFaults(IsUnconfirmed,
			"waiting for confirmations; name more mirrors with --url, leave dead ones out, or --pin one that you trust"))
	}
	if cache, err := os.UserCacheDir(); err == nil {
		options = append(options, client.WithCache(filepath.Join(cache, "tallyglass")))
	}
	c, err := client.Dial(ctx, beacon.Hash(hash), s.URLs, options...)
	if err != nil {
		return nil, noChainFound(err)
	}
	return c, nil
}

// noChainFound says what to do when no server gave the genesis. The client keeps only the text of a connection's error.
func noChainFound(err error) error {
	if strings.Contains(err.Error(), x509.UnknownAuthorityError{}.Error()) {
		return fmt.Errorf("%w; if that authority is a private one, give its certificate with --tls-ca", err)
	}
	return fmt.Errorf("%w; check --url and --chain", err)
}

// Soonest is [draw.Soonest] by the lookahead that is in force. A motion may have changed that,
// which only the lineage with its changes shows.
func Soonest(ctx context.Context, c *client.Client, now time.Time) (time.Time, error) {
	began := time.Now()
	if _, err := c.Lookahead(ctx); err != nil {
		return now, fmt.Errorf("%w; they are needed to choose a closing time", err)
	}
	return draw.Soonest(c.Chain(), now.Add(time.Since(began))), nil
}

// IsAwaited reports whether a round is still to come, or is due and has reached no mirror.
func IsAwaited(err error) bool {
	return errors.Is(err, client.ErrNotYet) || errors.Is(err, client.ErrOverdue)
}

// Warnings tells why a wait drags on.
func Warnings() client.Option {
	return LogFaults(func(fault error) bool { return !IsUnconfirmed(fault) }, "no valid answer")
}

func IsUnconfirmed(fault error) bool { return errors.Is(fault, client.ErrUnconfirmed) }

// LogFaults logs some of the servers' failures, at most every 10 s for each server.
func LogFaults(picks func(error) bool, message string) client.Option {
	var mu sync.Mutex
	last := map[string]time.Time{}
	return client.WithReport(func(fault *client.ServerError) {
		mu.Lock()
		defer mu.Unlock()
		if picks(fault) && time.Since(last[fault.URL]) > 10*time.Second {
			last[fault.URL] = time.Now()
			slog.Warn(message, "server", fault.URL, "why", fault.Err)
		}
	})
}
