package member_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// mute is a member's links with everything that would help to open a round cut out.
type mute struct{ wire.Network }

func (m mute) Send(message wire.Message, to ...int) {
	switch message.(type) {
	case *wire.RevealedShares, *wire.Openings, *wire.Opened:
	default:
		m.Network.Send(message, to...)
	}
}

// undealt keeps a member out of dealer sets, so that the other three are in them all.
type undealt struct{ wire.Network }

func (u undealt) Send(message wire.Message, to ...int) {
	switch message.(type) {
	case *wire.Dealings, *wire.WantDealings:
	default:
		u.Network.Send(message, to...)
	}
}

// punctual fails the test if a member sends a share of a round that is not yet due.
type punctual struct {
	wire.Network
	t     *testing.T
	chain *spec.Chain
}

func (p punctual) Send(message wire.Message, to ...int) {
	shares, ok := message.(*wire.RevealedShares)
	if ok && time.Now().Before(p.chain.Due(shares.First)) {
		p.t.Errorf("a share of round %d left %v early", shares.First, time.Until(p.chain.Due(shares.First)))
	}
	p.Network.Send(message, to...)
}

func freeAddress() string {
	l := chaintest.Must(bubble.Listen("127.0.0.1:0"))
	defer l.Close()
	return l.Addr().String()
}

func dialerByName(chain *spec.Chain, addresses []string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, name string) (net.Conn, error) {
		i := slices.IndexFunc(chain.Members, func(m spec.Member) bool { return m.Name == name })
		if i < 0 {
			return nil, net.ErrClosed
		}
		return bubble.Dial(ctx, "tcp", addresses[i])
	}
}

// start runs a chain's members, each with its own links, and returns the addresses of their APIs.
func start(
	t *testing.T, net *chaintest.Network, links func(int, wire.Network) wire.Network, adjust ...func(*member.Config),
) (context.Context, []string) {
	peers, public := make([]string, net.Size()), make([]string, net.Size())
	for i := range peers {
		peers[i], public[i] = lastingAddress(), lastingAddress()
	}
	var running sync.WaitGroup
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	for i := range peers {
		cfg := member.Config{
			Chain: net.Chain, Keys: net.Keys[i], Record: filepath.Join(t.TempDir(), "record"), Dir: t.TempDir(),
			Listen: peers[i], HTTP: public[i], Dial: dialerByName(net.Chain, peers), Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
			Links: func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
				return links(i, out), in
			},
		}
		for _, f := range adjust {
			f(&cfg)
		}
		if err := signstate.Create(cfg.Record); err != nil {
			t.Fatal(err)
		}
		running.Go(func() {
			if err := run(ctx, cfg); err != nil {
				t.Error(err)
			}
		})
	}
	t.Cleanup(func() { stop(); running.Wait() })
	return ctx, public
}

// Member 0 deals, and never reveals anything. The transcript's check shows that
// the commitments, its own among them, mix to the V that the round opens.
func TestADealerThatRefusesChangesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		net := chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli(), PeriodMS: 500, EpochsPerBlock: 2, LookaheadMS: 1000})
		ctx, public := start(t, net, func(member int, out wire.Network) wire.Network {
			return []wire.Network{mute{out}, out, out, undealt{out}}[member]
		})

		for round := 1; round <= 3; round++ {
			transcript, err := net.VerifyTranscript(await(ctx, t, fmt.Sprintf("http://%s/v1/rounds/%d/transcript", public[1], round)))
			if err != nil {
				t.Fatal(err)
			}
			if !slices.ContainsFunc(transcript.Dealers, func(d spec.Dealer) bool { return d.Member == 0 }) {
				t.Errorf("round %d opened without the silent dealer's contribution", round)
			}
		}
	})
}

// Shares can be early only once the members have caught up with the clock, which takes a few rounds.
func TestNoShareLeavesBeforeItsRoundIsDue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		params := spec.Params{StartMS: time.Now().UnixMilli() + 1000, PeriodMS: 500, EpochsPerBlock: 4, LookaheadMS: 4000}
		net := chaintest.New(1, 4, params)
		ctx, public := start(t, net, func(_ int, out wire.Network) wire.Network { return punctual{out, t, net.Chain} })
		await(ctx, t, fmt.Sprintf("http://%s/v1/rounds/6", public[0]))
	})
}

func await(ctx context.Context, t *testing.T, url string) []byte {
	for retry := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-retry {
		if r, err := bubble.Client.Get(url); err == nil {
			body, err := io.ReadAll(r.Body)
			if r.Body.Close(); err == nil && r.StatusCode == http.StatusOK {
				return body
			}
		}
	}
	t.Fatalf("%s never came", url)
	return nil
}
