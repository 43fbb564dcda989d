package member_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The tests in this file are for connections between a member's parts that rounds would go on without.
// lab/wiring finds the ones that lack a test.

type lockedBuffer struct {
	mu   sync.Mutex
	text strings.Builder
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *lockedBuffer) count(words string) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return strings.Count(b.text.String(), words)
}

// metric returns the value of a metric's first series, or -1.
func metric(address, name string) float64 {
	r, err := bubble.Client.Get("http://" + address + "/metrics")
	if err != nil {
		return -1
	}
	defer r.Body.Close()
	page, _ := io.ReadAll(r.Body)
	found := regexp.MustCompile(`(?m)^tallyglass_` + name + `(?:\{.*\})? (\S+)$`).FindSubmatch(page)
	if found == nil {
		return -1
	}
	return chaintest.Must(strconv.ParseFloat(string(found[1]), 64))
}

// A filter changes what a member sends. It returns nil to drop a message.
type filter struct {
	wire.Network
	change func(wire.Message) wire.Message
}

func (f filter) Send(m wire.Message, to ...int) {
	if m = f.change(m); m != nil {
		f.Network.Send(m, to...)
	}
}

func sending(change func(wire.Message) wire.Message) func(*member.Config) {
	return func(cfg *member.Config) {
		cfg.Links = func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
			return filter{out, change}, in
		}
	}
}

// sees waits until the machine's status has a member of which something is true.
func (m *machine) sees(other *machine, what string, holds func(status.Member) bool) {
	m.t.Helper()
	m.until(fmt.Sprintf("%s saw that %s %s", m.name, other.name, what), func() bool {
		return slices.ContainsFunc(m.status().Members, func(seen status.Member) bool { return seen.Name == other.name && holds(seen) })
	})
}

func TestStatusAndMetricsFollowAMemberThroughLossAndResumption(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		watcher, loser := all[0], all[1]
		watcher.sees(loser, "was well", func(m status.Member) bool { return m.State == status.OK && m.Says.Certified > 0 })
		watcher.sees(watcher, "had sent a share", func(m status.Member) bool { return m.LastShare > 0 })
		all[3].stop()
		for _, name := range []string{
			"round", "sealed_round", "sealed_ahead_least_seconds", "certified_height", "peers_connected", "voting",
			"votes_signed_total", "failed_turns_total", "peer_sent_bytes_total", "peer_received_bytes_total", "faults_tolerated",
			"http_answers_total", "disk_size_bytes",
		} {
			b.until("there was a metric "+name, func() bool { return metric(watcher.metrics, name) > 0 })
		}
		if !strings.Contains(string(chaintest.Must(os.ReadFile(filepath.Join(watcher.data, "FORMAT")))), "format") {
			t.Error("the data folder is not marked with its format")
		}
		if metric(watcher.metrics, "store_missing_records") == -1 { // which need not be positive
			t.Error("there is no metric store_missing_records")
		}

		all[2].stop() // so that the height stands still
		loser.stop()
		chaintest.Must(0, os.Remove(keyfolder.RecordPath(loser.keys)))
		loser.start()
		watcher.sees(loser, "had no record", func(m status.Member) bool { return m.Says != nil && !m.Says.HasRecord && !m.Says.Resumed })
		if metric(loser.metrics, "voting") != 0 {
			t.Error("a member without a record says that it votes")
		}
		b.until("the resume was seen", func() bool {
			if says := loser.status().Members[1].Says; !says.HasRecord {
				_ = signstate.Resume(keyfolder.RecordPath(loser.keys), says.Certified+1) // again, if it was still fetching a block
			}
			says := watcher.status().Members[1].Says
			return says != nil && says.Resumed
		})
		all[2].start()
		watcher.sees(loser, "was past its resumption", func(m status.Member) bool { return m.Says != nil && m.Says.Votes && !m.Says.Resumed })
	})
}

// sealedBeforehand makes a chain, and an adjustment that gives each member a minute of sealed rounds.
// A member turns quiet only while rounds are on time, and on a busy machine agreement could fall behind.
func sealedBeforehand(t *testing.T, members int) (*chaintest.Network, func(*member.Config)) {
	net := chaintest.New(1, members, spec.Params{StartMS: 1_800_000_000_000, PeriodMS: 500, EpochsPerBlock: 24, LookaheadMS: 13000})
	blocks := uint64(1)
	for net.Chain.RoundsThrough(blocks) < 120 {
		blocks++
	}
	net.Block(blocks + 1)
	dir := filepath.Join(t.TempDir(), "store")
	history := chaintest.Must(store.Open(dir, net.Chain, apitest.Quiet))
	for height := range blocks {
		apitest.PutSeal(net, history, height+1)
	}
	chaintest.Must(0, history.Close())
	began := time.Now() // the members' clocks reach the genesis only now that the blocks are stored
	return net, func(cfg *member.Config) {
		chaintest.Must(0, os.CopyFS(filepath.Join(cfg.Dir, "store"), os.DirFS(dir)))
		cfg.Now = func() time.Time { return net.Due(0).Add(time.Since(began)) }
	}
}

func TestAReaderMakesAQuietMemberActive(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		net, sealed := sealedBeforehand(t, 4)
		var metrics []string
		ctx, public := start(t, net, func(_ int, out wire.Network) wire.Network { return out }, sealed, func(cfg *member.Config) {
			cfg.Metrics = lastingAddress()
			metrics = append(metrics, cfg.Metrics)
		})
		await(ctx, t, "http://"+public[1]+"/v1/rounds/1")
		b := &beacon{t: t}
		b.until("rounds were sealed ahead", func() bool { return metric(metrics[0], "sealed_ahead_seconds") > 0 })
		b.until("it was quiet", func() bool { return metric(metrics[0], "round") > 1 && metric(metrics[0], "active") == 0 })
		await(ctx, t, "http://"+public[0]+"/v1/rounds/latest")
		b.until("it was active", func() bool { return metric(metrics[0], "active") == 1 })
	})
}

// The member's share of the round that all wait for left while the other was down, and nobody asks for it.
func TestSharesAreSentAgainOnANewLink(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		// Shares are lost at first, so sealed rounds pile up however slowly a busy machine agrees on them.
		var flowing atomic.Bool
		b, all := newBeacon(t, func(m *machine) {
			m.adjust = sending(func(message wire.Message) wire.Message {
				if _, shares := message.(*wire.RevealedShares); shares && !flowing.Load() {
					return nil
				}
				return message
			})
		})
		b.until("rounds were sealed ahead", func() bool { r := all[0].status(); return r.SealedRound > r.Round+12 })
		all[2].stop()
		all[3].stop()
		flowing.Store(true)
		b.until("a share had left for a round that did not open", func() bool {
			r := all[0].status()
			return r.LagMS > 1000 && r.Members[0].LastShare > r.Round
		})
		// It says nothing, so it neither asks for the share nor helps to open the round.
		all[2].adjust = sending(func(wire.Message) wire.Message { return nil })
		all[2].start()
		all[2].sees(all[0], "had sent a share", func(m status.Member) bool { return m.LastShare > 0 })
	})
}

// A quiet member gets no shares, and knows that the others are well only from the openers' announcements.
func TestAQuietMemberCountsTheSharesThatItHearsOf(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		net, sealed := sealedBeforehand(t, 7)
		var received atomic.Uint64 // the newest round of which member 1 has sent member 0 a share
		ctx, public := start(t, net, func(_ int, out wire.Network) wire.Network { return out }, sealed, func(cfg *member.Config) {
			if cfg.Keys != net.Keys[0] {
				return
			}
			cfg.Links = func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
				return out, func(ctx context.Context, from int, m wire.Message, size int) {
					if shares, ok := m.(*wire.RevealedShares); ok && from == 1 {
						received.Store(max(received.Load(), shares.First+uint64(len(shares.Points)/curve.WideG1Size)-1))
					}
					in(ctx, from, m, size)
				}
			}
		})
		(&beacon{t: t}).until("it heard of a share that it never got", func() bool {
			r := chaintest.Must(status.Parse(await(ctx, t, "http://"+public[0]+"/v1/status")))
			return r.Members[1].LastShare > received.Load()
		})
	})
}

func TestAMemberOfAnotherChainIsCalledIncompatible(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		stray := all[3]
		stray.stop()
		genesis := b.chain.Genesis
		genesis.StartMS++
		stray.adjust = func(cfg *member.Config) {
			cfg.Chain, cfg.Keys = chaintest.Must(spec.NewChain(genesis)), chaintest.Must(keyfolder.LoadKeys(stray.keys))
			cfg.Record, cfg.Dir = keyfolder.RecordPath(t.TempDir()), t.TempDir()
		}
		stray.start()
		all[0].sees(stray, "was incompatible", func(m status.Member) bool { return m.State == status.Incompatible })
	})
}

func TestKeysThatWaitForTheirSeatGetTheirRecordBack(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		m := all[0]
		m.stop()
		record := keyfolder.RecordPath(chaintest.Must(keyfolder.AddKeys(m.keys, "planned", m.name, keyfolder.NewSeed())))
		chaintest.Must(0, os.Remove(record))
		m.start()
		b.until("the record was rebuilt", func() bool { _, err := signstate.Load(record); return err == nil })
	})
}

// The others give only the newest block, so that the asker takes part, and has to ask the liar for the past.
func TestFalseHistoryIsTracedToItsSender(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		var lying atomic.Bool
		b, all := newBeacon(t, func(m *machine) {
			m.adjust = sending(func(message wire.Message) wire.Message {
				answer, ok := message.(*wire.History)
				if !ok || !lying.Load() || answer.Want.Part != history.Shares || answer.Want.First > 0 {
					return message
				}
				if m.name != "b" {
					return nil
				}
				lie := *answer
				lie.Records = bytes.Repeat([]byte{1}, len(lie.Records))
				return &lie
			})
		})
		b.wantRounds(20, 20, all...)
		lying.Store(true)
		liar, asker := all[0], all[3]
		asker.stop()
		asker.data = t.TempDir()
		chaintest.Must(0, os.RemoveAll(filepath.Join(asker.keys, "pending")))
		asker.start()
		asker.sees(liar, "lied", func(m status.Member) bool { return m.State == status.Lying })
	})
}

// Operators wait for members to hold all of the past before they stop one, and would wait for ever.
func TestARecordThatIsLostEverywhereIsNamedAndBlocksNoUpgrade(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		b.wantRounds(8, 8, all...)
		for _, m := range all {
			m.stop()
			path, offset := store.Locate(filepath.Join(m.data, "store"), b.chain, store.Shares, 0)
			apitest.Flip(path, offset)
			chaintest.Must(0, os.RemoveAll(filepath.Join(m.keys, "pending", "blocks")))
		}
		for _, m := range all[:2] {
			m.start()
			b.until("it found the damage", func() bool { return m.get("/v1/epochs/0/shares") == nil && metric(m.metrics, "round") > 0 })
		}
		all[0].sees(all[1], "lacked rounds", func(m status.Member) bool { return m.Says != nil && m.Says.MissingRounds > 0 })
		b.until("the halt was seen", func() bool { return all[0].status().Halt != nil })
		if r := all[0].status(); r.Lost != "" || r.Members[0].Says.MissingRounds == 0 {
			t.Errorf("with half of the members down, it gives the record up:\n%s", r.Table())
		}
		for _, m := range all[2:] {
			m.start()
		}
		b.until("the loss was named, and a member could be restarted but not wiped", func() bool {
			for _, m := range all {
				m.get("/v1/epochs/0/shares")
			}
			r := all[0].status()
			return strings.Contains(r.Table(), "the shares of epochs 0") && r.Members[0].Says.MissingRounds > 0 &&
				r.Alarm() == nil && r.CanStop(1) == nil && r.CanSpare(1) != nil
		})
	})
}

func TestAMemberThatReachesNobodySaysSoAndLetsGoOfItsPorts(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		chain := chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli() + 3_600_000})
		cfg := alone(t, chain, func() {})
		cfg.HTTP, cfg.Metrics, cfg.Limits = lastingAddress(), lastingAddress(), api.MemberLimits()
		cfg.Now = func() time.Time { return chain.Due(1000) }
		cfg.Limits.Rate = 1
		taken := chaintest.Must(bubble.Listen(cfg.Metrics))
		wantRefusal(t, cfg, "choose another address")
		taken.Close()

		apitest.Background(t, func(ctx context.Context) error { return run(ctx, cfg) })
		b := &beacon{t: t}
		b.until("it listened", func() bool { return metric(cfg.Metrics, "round") == 0 })
		// By the real clock this round is not due, and the request would be refused as early.
		if a := apitest.Get("http://" + cfg.HTTP + "/v1/rounds/5"); a.Status != http.StatusServiceUnavailable {
			t.Errorf("for a round that others may have, it answers %d", a.Status)
		}
		b.until("its limit held", func() bool { return apitest.Get("http://"+cfg.HTTP+"/v1/info").Status == http.StatusTooManyRequests })
	})
}

func TestBadFilesInTheKeysFolderAreReportedOnceAndNeverUsed(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		m := all[0]
		b.wantRounds(1, 1, m)
		add := func(name string, seed []byte) string {
			folder := filepath.Join(t.TempDir(), name)
			chaintest.Must(0, os.Mkdir(folder, 0o700))
			chaintest.Must(0, os.WriteFile(keyfolder.SeedPath(folder), seed, 0o600))
			chaintest.Must(0, os.MkdirAll(keyfolder.RenewedPath(m.keys), 0o700))
			chaintest.Must(0, os.Rename(folder, filepath.Join(keyfolder.RenewedPath(m.keys), name)))
			return filepath.Join(keyfolder.RenewedPath(m.keys), name)
		}
		damaged := add("damaged", []byte("rot"))
		add("copy", chaintest.Must(os.ReadFile(keyfolder.SeedPath(m.keys))))
		m.handIn("nonsense", []byte("{}"))
		chaintest.Must(0, os.WriteFile(filepath.Join(keyfolder.RequestsPath(m.keys), "notes.txt"), nil, 0o600))
		complaints := []string{"is damaged", "the same keys as another folder", "a request cannot be read"}
		for _, words := range complaints {
			b.until("it logged: "+words, func() bool { return m.log.count(words) > 0 })
		}
		round := m.status().Round
		b.wantRounds(round+30, round+30, m) // it looks every second
		for _, words := range complaints {
			if n := m.log.count(words); n != 1 {
				t.Errorf("it logged %q %d times", words, n)
			}
		}
		if listed := m.status().Requests; len(listed) != 1 || !strings.Contains(listed[0].Refused, "cannot be read") {
			t.Errorf("it lists the requests %v", listed)
		}

		m.stop()
		chaintest.Must(0, os.RemoveAll(damaged))
		cfg := alone(t, &chaintest.Network{Chain: b.chain.AtGenesis(), Keys: []*keys.Private{nil}}, nil)
		cfg.Record = keyfolder.RecordPath(m.keys)
		wantRefusal(t, cfg, "the same keys as another folder")
		cfg.Record = keyfolder.RecordPath(t.TempDir())
		wantRefusal(t, cfg, "holds no keys")
	})
}

// No reader can see these, so the test looks at the goroutines. It is not parallel, and so has the process to itself.
func TestAMemberLooksAfterItsMemoryAndOpensNoPortThatItWasNotGiven(t *testing.T) {
	cfg := alone(t, chaintest.New(1, 4, spec.Params{}), func() {})
	apitest.Background(t, func(ctx context.Context) error { return run(ctx, cfg) })
	var stacks strings.Builder
	for _, function := range []string{"offpeak.BoundGarbage", "offpeak.CollectGarbage", "api.Serve"} {
		apitest.Eventually(t, function+" runs", func() bool {
			stacks.Reset()
			pprof.Lookup("goroutine").WriteTo(&stacks, 1)
			return strings.Contains(stacks.String(), function+"+")
		})
	}
	if strings.Contains(stacks.String(), "api.ServeMetrics") {
		t.Error("it serves its profiles on some port")
	}
}
