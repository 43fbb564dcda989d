package bias

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
)

// A referee publishes the values of the Drop beacon, which is commit-then-reveal
// without rebuilding. It is an honest member that notes who sends it a true
// share of each round. Only those dealers count as having revealed. It holds
// all keys, to stand in for their telling it their secrets.
type referee struct {
	*spec.Chain
	keys []*keys.Private

	mu   sync.Mutex
	sent map[reveal]curve.G1
}

type reveal struct {
	round  uint64
	member int
}

func newReferee(net *devnet.Net) (*referee, error) {
	r := &referee{Chain: net.Chain, sent: map[reveal]curve.G1{}}
	if r.Form != spec.FormRaw {
		return nil, fmt.Errorf("dropping a dealer needs its own shares, so give --form %s", spec.FormRaw)
	}
	for _, p := range net.Members {
		k, err := keyfolder.LoadKeys(p.Keys)
		if err != nil {
			return nil, err
		}
		r.keys = append(r.keys, k)
	}
	return r, nil
}

// run is the referee's life as a member.
func (r *referee) run(ctx context.Context, net *devnet.Net, self int, rigged bool) error {
	p := net.Members[self]
	return member.Run(ctx, member.Config{
		Chain: r.Chain, Keys: r.keys[self], Record: keyfolder.RecordPath(p.Keys), Dir: p.Dir, Dial: devnet.DialerByName(r.Chain, net.Addresses()),
		Listen: argument(p, "--listen"), HTTP: argument(p, "--http"), Log: slog.New(slog.DiscardHandler),
		UplinkMbit: uplinkMbit,
		Order: func(_ uint64, seed []byte) schedule.Order {
			order := schedule.Of(r.Chain).Order(seed)
			if rigged {
				putColluderFirst(order)
			}
			return order
		},
		Links: func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
			return tapped{out, r, self}, func(ctx context.Context, from int, m wire.Message, size int) {
				r.hear(from, m)
				in(ctx, from, m, size)
			}
		},
	})
}

// tapped lets the referee hear its own shares. It also keeps the referee from turning down
// the others' when it has no readers, for it would then drop honest dealers too.
type tapped struct {
	wire.Network
	referee *referee
	self    int
}

func (t tapped) Send(m wire.Message, to ...int) {
	if want, ok := m.(*wire.WantShares); ok && want.First == 0 {
		return
	}
	t.referee.hear(t.self, m)
	t.Network.Send(m, to...)
}

func (r *referee) hear(from int, message wire.Message) {
	m, ok := message.(*wire.RevealedShares)
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := 0; ok && i < len(m.Points)/curve.WideG1Size; i++ {
		r.sent[reveal{m.First + uint64(i), from}], _ = curve.ParseWideG1(m.Points[i*curve.WideG1Size:][:curve.WideG1Size])
	}
}

// publish replaces the tallied values with this beacon's.
func (r *referee) publish(ctx context.Context, reader *client.Client, rounds uint64, tally io.WriterAt) error {
	time.Sleep(time.Second) // the deadline for revealing the last round
	return inParallel(int(r.EpochOf(rounds))+1, func(epoch int) error {
		first, err := reader.Get(ctx, r.FirstRound(uint64(epoch)))
		if err != nil {
			return err
		}
		shares, err := reader.Shares(ctx, first)
		if err != nil {
			return err
		}
		values, err := r.values(shares.Epoch, dealing.Set{Commitments: shares.Commitments, Shares: shares.Encrypted})
		for j := uint64(0); err == nil && j < uint64(len(values)) && first.Number+j <= rounds; j++ {
			_, err = tally.WriteAt(values[j][:], int64(first.Number+j-1)*valueSize)
		}
		return err
	})
}

// values returns an epoch's values: the mix of the secrets that were revealed.
func (r *referee) values(epoch uint64, set dealing.Set) (values []spec.Hash, err error) {
	q, row := r.Quorum(), r.Scheme().RowSize()
	dealers, secrets, dealt := make([]int, q), make([]curve.G1, q), make([][]pvss.Share, q)
	for k := range q {
		commitment := set.Commitments[k*dealing.CommitmentSize:][:dealing.CommitmentSize:dealing.CommitmentSize]
		sharing, err := r.Scheme().Parse(epoch, append(commitment, set.Shares[k*row:][:row]...))
		for m := 0; m < r.Size() && err == nil; m++ {
			dealt[k] = append(dealt[k], pvss.Share{Member: m})
			dealt[k][m].S, err = pvss.Decrypt(r.keys[m].Decryption, sharing.R, sharing.C[m])
		}
		if err != nil {
			return nil, err
		}
		dealers[k], secrets[k] = dealing.Dealer(commitment), pvss.Interpolate(dealt[k])
	}
	revealed := make([][]curve.G1, r.RoundsPerEpoch)
	r.mu.Lock()
	defer r.mu.Unlock()
	for k, dealer := range dealers {
		column := make([]curve.G1, q)
		for from := range column {
			column[from] = dealt[from][dealer].S
		}
		for j, share := range pvss.Mix1(column, r.RoundsPerEpoch) {
			if revealed[j] = append(revealed[j], curve.G1{}); r.sent[reveal{r.FirstRound(epoch) + uint64(j), dealer}] == share {
				revealed[j][k] = secrets[k]
			}
		}
	}
	for j := range revealed {
		values = append(values, r.Randomness(r.FirstRound(epoch)+uint64(j), pvss.Mix1(revealed[j], j+1)[j].Bytes()))
	}
	return values, nil
}
