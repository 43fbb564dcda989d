package byzantine

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"net"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// Targets returns the honest members at which floods are aimed. Everybody waits
// for each honest member, so two do as much harm as all would, and one machine
// can carry the flood.
func Targets(honest []int) []int { return honest[len(honest)-2:] }

func (t *traitor) targets() []int { return Targets(t.honest) }

// flood saves up its budget, and spends it as a round falls due or a height is
// being decided, on the well-formed messages that cost their receiver the most.
func flood(t *traitor) {
	send := func(count int, m wire.Message) {
		for range count {
			t.net.Send(m, t.targets()...)
		}
	}
	t.beforeEachRound(func(round uint64) {
		send(64, &wire.Openings{First: round, Points: curve.AppendG1(nil, pvss.H)})
		send(8, &wire.WantRounds{First: 1})
		send(8, &wire.RevealedShares{First: round + 2000, Points: slices.Repeat(wide(pvss.H), 128)})
	})
	var last wire.Vote
	var lastAt time.Time
	onHear(t, func(_ int, v *wire.Vote) { last, lastAt = *v, time.Now() })
	onHear(t, func(int, *wire.Proposal) { lastAt = time.Now() })
	onHear(t, func(int, *wire.Candidate) { lastAt = time.Now() })
	bulk, nobody := t.noise(agree.BlockSize(t.chain.Committee(0))), make([]byte, (t.Members+7)/8)
	commit := &wire.Quorum{Votes: make([]wire.Vote, 1)}
	t.every(100*time.Millisecond, func() {
		height := t.deciding()
		near := time.Until(t.Start(height)) <= t.WorstTurn(0) && height > t.height
		if time.Since(lastAt) > t.WorstTurn(0) && !near {
			return
		}
		if commit.Votes[0].Height != height {
			commit = t.falseQuorum(signstate.Position{Height: height}, signstate.Precommit, t.madeUp())
			commit.Value = t.forgedValue(height)
		}
		pick(t,
			func() { send(32, commit) },
			func() { send(32, commit) },
			func() { send(8, &wire.WantBlock{Height: height, Header: t.header(height)}) },
			func() {
				send(32, &wire.Progress{Height: height, HasValue: true, Turn: last.Turn, Prevotes: nobody, Precommits: nobody})
			},
			func() {
				send(8, &wire.WantHistory{Part: history.Blocks, First: 1, End: 2})
				send(8, &wire.WantDealings{Height: height})
				send(8, &wire.Poll{})
			},
			func() { send(32, &wire.Value{Height: height, Value: commit.Value}) },
			func() { send(1, &wire.Block{Height: height, Block: bulk}) },
			func() { send(1, &wire.Candidate{Height: height, Block: bulk}) },
			func() {
				want := history.Want{Part: history.Blocks, First: height, End: math.MaxUint64}
				send(1, &wire.History{Want: want, First: height, Records: bulk})
			},
		)()
	})
}

// mutants sends back what honest members said, with a few bytes made extreme, and
// signed afresh where the traitor can.
func mutants(t *traitor) {
	recent := map[byte][]byte{} // by kind
	note := func(m wire.Message) { data := wire.Encode(m); recent[data[0]] = data }
	onHear(t, func(_ int, m wire.Message) { note(m) })
	onSay(t, func(m wire.Message, _ []int) { note(m) })
	t.every(min(100*time.Millisecond, time.Millisecond*time.Duration(len(t.gang))*5), func() {
		for _, data := range recent {
			if len(data) > mesh.MaxFastMessage(t.chain, t.chain.Size()) && t.Rand.IntN(20) > 0 {
				continue
			}
			if m, err := wire.Parse(t.mutate(data)); err == nil {
				if v, ok := m.(*wire.Vote); ok && int(v.Member) < t.Members {
					*v = t.sign(t.Self, v.Position, v.Step, v.Block)
				}
				t.net.Send(m, t.targets()...)
			}
		}
	})
}

func (t *traitor) mutate(data []byte) []byte {
	data = slices.Clone(data)
	// Most messages begin with a height, and would be dropped unread for an old one.
	if len(data) > 8 && t.Rand.IntN(4) > 0 {
		binary.BigEndian.PutUint64(data[1:], t.height+pick[uint64](t, 0, 1, 1))
	}
	at := 1 + t.Rand.IntN(min(len(data)-1, pick(t, 16, 100, len(data))))
	copy(data[at:], slices.Repeat([]byte{pick[byte](t, 0, 1, 0x7f, 0x80, 0xff)}, pick(t, 1, 2, 4, 8)))
	return data
}

// garbage takes over the traitor's links to the targets, again and again, and
// sends what is no message: noise, far too much, and keepalives without end.
// The targets must have higher numbers than the colluders, who then do the dialling.
func garbage(t *traitor) {
	dial, limit := t.config.Dial, member.MaxMessage(t.chain)
	t.every(4*t.Period(), func() {
		ctx, hangUp := context.WithTimeout(t.ctx, 2*t.Period())
		raw := must(mesh.New(mesh.Config{
			Chain: t.chain, Self: t.Self, Key: t.config.Keys.Link, Listener: must(net.Listen("tcp", "127.0.0.1:0")),
			Linked: func(context.Context, int) {}, Answer: func([]byte) []byte { return nil },
			MaxBulkMessage: limit, Log: slog.New(slog.DiscardHandler),
			Deliver: func(context.Context, int, mesh.Lane, []byte) error { return nil },
			Dial: func(ctx context.Context, member int) (net.Conn, error) {
				if !slices.Contains(t.targets(), member) {
					return nil, errors.New("not a target")
				}
				return dial(ctx, t.chain.Members[member].Name)
			},
		}))
		go raw.Run(ctx)
		message := pick(t, t.noise(1+t.Rand.IntN(200)), t.noise(limit), t.noise(limit+1), nil)
		go func() {
			defer hangUp()
			for i := 0; delay.Sleep(ctx, 10*time.Millisecond); i++ {
				for _, target := range t.targets() {
					for range 1 + 100/(1+len(message)) {
						raw.Send(mesh.Lane(i%2), target, message)
					}
				}
			}
		}()
	})
}

// strangers opens connections to the targets without a key, and leaves them idle.
func strangers(t *traitor) {
	dial := t.config.Dial
	t.every(time.Second*time.Duration(len(t.gang))/400, func() {
		for _, target := range t.targets() {
			go func() {
				ctx, cancel := context.WithTimeout(t.ctx, 10*time.Second)
				defer cancel()
				if conn, err := dial(ctx, t.chain.Members[target].Name); err == nil {
					defer conn.Close()
					conn.Write([]byte{22, 3, 1, 0x40, 0}) // a TLS record that never comes
					<-ctx.Done()
				}
			}()
		}
	})
}
