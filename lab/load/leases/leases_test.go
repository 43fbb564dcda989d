package leases

import (
	"net/netip"
	"sync"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/lease"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/load"
)

var network = sync.OnceValue(func() *chaintest.Network { return chaintest.New(1, 4, spec.Params{EpochsPerBlock: 10}) })

// A world is eight mirrors that answer at once, and send rank r at 100·(r+1) ms, by a clock that the test moves.
type world struct {
	*worker
	newest spec.Copy
	leases map[[2]netip.AddrPort]lease.Ask
	inbox  []datagram
	// passes may change or drop what a mirror sends.
	passes func(mirror int, a *lease.Answer) bool
}

func (w *world) flush()                        {}
func (w *world) receive(func([]datagram)) bool { return false }

func (w *world) answer(client, mirror netip.AddrPort, ask lease.Ask, a lease.Answer) {
	a.Token, a.Serial, a.Number = ask.Token, ask.Serial, ask.Number
	if w.passes(int(mirror.Port())-firstPort, &a) {
		w.inbox = append(w.inbox, datagram{mirror, client, a.Append(nil), w.clock})
	}
}

func (w *world) send(client, mirror netip.AddrPort, data []byte) {
	ask := chaintest.Must(lease.ParseAsk(data))
	a := lease.Answer{Kind: lease.KindStatus, Copy: w.newest, Cookie: 1}
	switch {
	case ask.Cookie != 1:
		a.Outcome = lease.Stale
	case ask.Kind == lease.WantSeal:
		seal := w.truth.seal(ask.Number)
		for i := ask.Piece; i < ask.Piece+uint32(ask.Count) && lease.PieceOf(seal, i) != nil; i++ {
			w.answer(client, mirror, ask, lease.Answer{Kind: lease.KindPiece, SealSize: uint32(len(seal)), Piece: i, Data: lease.PieceOf(seal, i)})
		}
		return
	case ask.Kind == lease.WantOpenings:
		a.Outcome = lease.Refused
	case ask.Seconds > 0:
		w.leases[[2]netip.AddrPort{client, mirror}] = ask
	}
	w.answer(client, mirror, ask, a)
}

var opened = sync.OnceValue(func() (list []spec.Copy) {
	list = make([]spec.Copy, 26)
	for n := uint64(1); n < 26; n++ {
		list[n] = spec.Copy{Number: n, Opening: network().Open(n).Proof.Opening}
	}
	return list
})

// play has 50 clients wait for rounds 14 to 23.
func play(hold int, passes func(int, *lease.Answer) bool) (*load.Result, counts) {
	chain := network().Chain
	r := newRun(chain, load.Config{URLs: []string{"liar", 7: ""}, Liar: "liar", Waiters: 50,
		Start: chain.Due(13).Add(time.Second), Duration: 20 * time.Second}, hold)
	r.seed = 1
	for height := uint64(1); height <= 5; height++ {
		r.truth.seals[height].Store(new(network().Seal(height).Bytes()))
	}
	w := &world{leases: map[[2]netip.AddrPort]lease.Ask{}, passes: passes}
	w.worker = r.newWorker(w)
	for now := r.began; now.Before(chain.Due(25)); now = now.Add(10 * time.Millisecond) {
		w.setClock(now)
		w.newest = opened()[chain.RoundAt(now)]
		for flow, ask := range w.leases {
			if now.Sub(chain.Due(w.newest.Number)) == time.Duration(ask.Rank+1)*100*time.Millisecond {
				w.answer(flow[0], flow[1], ask, lease.Answer{Kind: lease.KindCopy, Copy: w.newest})
			}
		}
		for w.ring(0, 50); len(w.inbox) > 0; w.inbox = w.inbox[1:] {
			w.take(w.inbox[0].from, w.inbox[0].to, w.inbox[0].data, now)
		}
	}
	return r.result([]*worker{w.worker})
}

func TestAHealthyCrowdAsksOnlyToRenewAndForItsSeals(t *testing.T) {
	for _, hold := range []int{2, 8} {
		r, n := play(hold, func(int, *lease.Answer) bool { return true })
		if r.Deliveries != 500 || r.Missed+r.Wrong > 0 || r.Arrival.P99 < 100 || r.Arrival.Max > 102 || r.Rounds[0].Slowest <= 100 {
			t.Errorf("holding %d: %+v", hold, r)
		}
		if n[copies] != int64(500*hold) || n[seals] < 40 || n[seals] > 60 || n[asks] < 50*8+80 || n[asks] > 50*(8+2)*3/2 || n[dials] > 0 {
			t.Errorf("holding %d: %v", hold, n)
		}
	}
}

func TestWhatIsFalseOrWithheldIsNotDelivered(t *testing.T) {
	r, _ := play(8, func(mirror int, a *lease.Answer) bool {
		if mirror < 2 {
			a.Copy.Opening[0] ^= 0x20
		}
		return true
	})
	if r.Lies == 0 || r.Wrong == 0 || r.Missed > 0 || r.Arrival.P99 < 200 {
		t.Errorf("beside the liar and another: %+v", r)
	}
	r, n := play(8, func(_ int, a *lease.Answer) bool { return a.Copy.Number != 22 })
	if r.Missed != 100 || r.Lag.P99 != load.Never || n[gaps] == 0 || n[dials] == 0 {
		t.Errorf("without round 22: %+v, %v", r, n)
	}
	if r, _ = play(8, func(_ int, a *lease.Answer) bool { return a.Kind != lease.KindPiece }); r.Missed == 0 {
		t.Error("rounds were delivered without their seals")
	}
}

func TestAPieceThatComesBeforeItsSealIsJudgedLater(t *testing.T) {
	truth, seal := newTruth(network().Chain, 20), network().Seal(1).Bytes()
	good := lease.Answer{Kind: lease.KindPiece, Number: 1, SealSize: uint32(len(seal)), Data: lease.PieceOf(seal, 0)}
	forged := good
	forged.Data = append([]byte{^good.Data[0]}, good.Data[1:]...)
	if !truth.putsOff(&good) || !truth.putsOff(&forged) || len(truth.falseEarly()) != 2 {
		t.Fatal("a piece was judged, or passed, without its seal")
	}
	truth.seals[1].Store(&seal)
	if wrong := truth.falseEarly(); truth.putsOff(&good) || len(wrong) != 1 || wrong[0].Data[0] != forged.Data[0] {
		t.Errorf("with the seal, %d pieces are false", len(wrong))
	}
}
