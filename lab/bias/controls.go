package bias

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/ceremony"
	"tallyglass.example/tallyglass/internal/curve"
	"tallyglass.example/tallyglass/internal/dealing"
	"tallyglass.example/tallyglass/internal/devnet"
	"tallyglass.example/tallyglass/internal/keys"
	"tallyglass.example/tallyglass/internal/node"
	"tallyglass.example/tallyglass/internal/pvss"
	"tallyglass.example/tallyglass/internal/wire"
)

// A Weakness is a flaw put into the beacon, to show that the attacker works.
type Weakness string

const (
	// Sound is the product, unchanged.
	Sound Weakness = "none"
	// Drop leaves out of a value the dealers that did not reveal.
	Drop Weakness = "drop"
	// Threshold lets f shares open a secret.
	Threshold Weakness = "threshold"
	// Cancel does not check that dealers know their secrets.
	Cancel Weakness = "cancel"
)

// Controls are the weakened beacons.
var Controls = []Weakness{Drop, Threshold, Cancel}

// form is the default, except that dropping a dealer needs its own shares.
func (w Weakness) form() string {
	if w == Drop {
		return beacon.FormRaw
	}
	return ""
}

// A patch changes one line of the product while it is compiled, so the product
// needs no switch for it.
type patch struct{ file, old, new string }

var patches = map[Weakness]patch{
	Threshold: {"internal/pvss/deal.go", "randomPolynomial(c.threshold,", "randomPolynomial(c.Size()-c.threshold,"},
	Cancel:    {"internal/pvss/deal.go", `return errors.New("the proof of knowledge is wrong")`, `_ = errors.New("ignored")`},
}

// apply returns the patched file of the module in root.
func (p patch) apply(root string) (string, error) {
	source, err := os.ReadFile(filepath.Join(root, p.file))
	if err == nil && strings.Count(string(source), p.old) != 1 {
		err = fmt.Errorf("%s no longer holds %q once; bring lab/bias/controls.go up to date", p.file, p.old)
	}
	return strings.Replace(string(source), p.old, p.new, 1), err
}

// build compiles the product with this weakness, from the module around the working folder.
func (w Weakness) build(ctx context.Context, path string) error {
	p, patched := patches[w]
	if !patched && w != Sound && w != Drop {
		return fmt.Errorf("there is no weakness %q; there are %q", w, Controls)
	}
	root, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "tallyglass.example/tallyglass").Output()
	if err != nil {
		return fmt.Errorf("finding the source: %w; run this in the source tree, or give --bin", err)
	}
	build := exec.CommandContext(ctx, "go", "build", "-o", path)
	if patched {
		module, changed, overlay := strings.TrimSpace(string(root)), path+".patched", path+".overlay"
		source, err := p.apply(module)
		if err == nil {
			err = os.MkdirAll(filepath.Dir(path), 0o755)
		}
		if err == nil {
			err = os.WriteFile(changed, []byte(source), 0o644)
		}
		if err == nil {
			err = writeJSON(overlay, map[string]any{"Replace": map[string]string{filepath.Join(module, p.file): changed}})
		}
		if err != nil {
			return err
		}
		build.Args = append(build.Args, "-overlay", overlay)
	}
	build.Args, build.Env = append(build.Args, "tallyglass.example/tallyglass/cmd/tallyglass"), append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("building tallyglass: %v: %s", err, output)
	}
	return nil
}

// A referee publishes the values of the Drop beacon, which is commit-then-reveal
// without rebuilding. It is an honest member that notes who sends it a true
// share of each round. Only those dealers count as having revealed. It holds
// all keys, to stand in for their telling it their secrets.
type referee struct {
	*beacon.Chain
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
	if r.Form != beacon.FormRaw {
		return nil, fmt.Errorf("dropping a dealer needs its own shares, so give --form %s", beacon.FormRaw)
	}
	for _, p := range net.Nodes {
		k, err := ceremony.LoadKeys(p.Keys)
		if err != nil {
			return nil, err
		}
		r.keys = append(r.keys, k)
	}
	return r, nil
}

// run is the referee's life as a member.
func (r *referee) run(ctx context.Context, net *devnet.Net, self int) error {
	p := net.Nodes[self]
	return node.Run(ctx, node.Config{
		Chain: r.Chain, Keys: r.keys[self], Record: ceremony.RecordPath(p.Keys), Dir: p.Dir, Dial: node.DialTCP(net.Addresses()),
		Listen: argument(p, "--listen"), HTTP: argument(p, "--http"), Log: slog.New(slog.DiscardHandler),
		Links: func(out wire.Network, in node.Receiver) (wire.Network, node.Receiver) {
			return tapped{out, r, self}, func(ctx context.Context, from int, m wire.Message, size int) {
				r.hear(from, m)
				in(ctx, from, m, size)
			}
		},
	})
}

// tapped lets the referee hear its own shares.
type tapped struct {
	wire.Network
	referee *referee
	self    int
}

func (t tapped) Send(m wire.Message, to ...int) {
	t.referee.hear(t.self, m)
	t.Network.Send(m, to...)
}

func (r *referee) hear(from int, message wire.Message) {
	m, ok := message.(*wire.Shares)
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
func (r *referee) values(epoch uint64, set dealing.Set) (values []beacon.Hash, err error) {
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
