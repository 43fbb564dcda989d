package ceremony

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// Settings are a chain's parameters as a person gives them. All but Period may
// be zero, and are then derived from the number of members.
type Settings struct {
	Period         time.Duration
	RoundsPerEpoch int
	EpochsPerBlock int
	Lookahead      time.Duration
	Timeout        time.Duration
	BlocksPerTerm  uint64
	Form           string
	Preset         string // "draws", or else "beacon" or empty
}

// AddFlags gives every command that makes a chain the same flags for it.
func (s *Settings) AddFlags(f *pflag.FlagSet) {
	// A chain for draws gives a result in about 20 s, and not 8 minutes. It is not the default, because faulty members
	// can make its rounds late. Run one beside the beacon if draws must be quick. See journal/chain-for-draws.md.
	f.StringVar(&s.Preset, "preset", "beacon", "beacon, for a round every period; or draws, for results in seconds")
	f.DurationVar(&s.Period, "period", 2*time.Second, "the time between rounds")
	f.IntVar(&s.RoundsPerEpoch, "rounds-per-epoch", 0,
		"rounds mixed from one dealer set (default derived)")
	f.IntVar(&s.EpochsPerBlock, "epochs-per-block", 0, "epochs in a block (default derived)")
	f.DurationVar(&s.Lookahead, "lookahead", 0, "how long before its first round a block is begun (default derived)")
	f.DurationVar(&s.Timeout, "timeout", 0, "how long members wait for a proposer (default derived)")
	f.Uint64Var(&s.BlocksPerTerm, "blocks-per-term", 0,
		"blocks in a term, for which a renewal is valid (default 90 days')")
	// The raw form lets an auditor check each dealer's own shares. It is not the usual choice because at 120 members it
	// keeps 16.4 KB a round in place of 7.0, and an epoch's check takes 439 ms in place of 237. Choose it for a chain
	// that needs that record. See journal/raw-or-mixed.md.
	f.StringVar(&s.Form, "form", "", "the form of the encrypted shares in a block (default derived)")
}

// Schedule returns that of a chain of n members whose round 1 is due a period after start.
func (s Settings) Schedule(start time.Time, n int) (schedule.Schedule, error) {
	p, err := s.params(start)
	switch {
	case err != nil:
	case s.Preset == "" || s.Preset == "beacon":
		return schedule.Derive(p, n)
	case s.Preset != "draws":
		err = fmt.Errorf("--preset is beacon or draws, not %q", s.Preset)
	case s.RoundsPerEpoch != 0 || s.EpochsPerBlock != 0 || s.Lookahead != 0:
		err = errors.New("--preset draws sets --rounds-per-epoch, --epochs-per-block and --lookahead, so leave those out")
	default:
		return schedule.DeriveForDraws(p, n)
	}
	return schedule.Schedule{}, err
}

// Caveat returns a line for whoever has made a chain with these settings, or nothing.
func (s Settings) Caveat(chain *spec.Chain) string {
	if made := schedule.Of(chain); s.Preset == "draws" && made.ForDraws() {
		return "note: this is a chain for draws, so faulty members can make its rounds late, though never wrong\n"
	} else if err := made.Doubt(); err != nil {
		return fmt.Sprintln("warning:", err)
	}
	return ""
}

func (s Settings) params(start time.Time) (spec.Params, error) {
	for _, d := range []time.Duration{s.Period, s.Lookahead, s.Timeout, time.Duration(start.Nanosecond())} {
		if d%time.Millisecond != 0 {
			return spec.Params{}, fmt.Errorf("times must be whole milliseconds, and %v is not", d)
		}
	}
	return spec.Params{
		StartMS:        start.UnixMilli(),
		PeriodMS:       s.Period.Milliseconds(),
		RoundsPerEpoch: s.RoundsPerEpoch,
		EpochsPerBlock: s.EpochsPerBlock,
		LookaheadMS:    s.Lookahead.Milliseconds(),
		TimeoutMS:      s.Timeout.Milliseconds(),
		BlocksPerTerm:  s.BlocksPerTerm,
		Form:           s.Form,
	}, nil
}
