package mirror

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// These tests run the mirror's own loops, checks and store on a fake clock. Only the 40 upstreams are models.
const (
	upstreams = 40
	honest    = upstreams - 1 // the last, which starts as a standby
	rounds    = 12
	onset     = 4 // the first round of the faults

	activeLag = 10 * time.Millisecond // after a round's due time, at a member that has a reader
	quietLag  = 210 * time.Millisecond
)

// A poll is a request that waits for a round at one upstream.
type poll struct {
	upstream int
	round    uint64
	chosen   bool
}

// An answer comes so long after the round's due time.
type answer struct {
	lag time.Duration
	lie bool
	err error
}

func inHealth(p poll) answer {
	if p.chosen {
		return answer{lag: activeLag}
	}
	return answer{lag: quietLag}
}

var (
	dead    = answer{err: errors.New("connection refused")}
	hung    = answer{lag: longPollTime, err: context.DeadlineExceeded}
	holding = answer{lag: longPollTime, err: &upstream.Refusal{NotYet: true}} // as if the beacon were late
)

type outcome struct {
	lags   []time.Duration // by round, from 1
	active map[int]bool    // the upstreams that were ever asked as chosen
	lies   int
	m      *mirror
}

func play(t *testing.T, answerTo func(poll) answer) (o outcome) {
	network := apitest.Network()
	history := chaintest.Must(store.Open(t.TempDir(), network.Chain, apitest.Quiet))
	defer history.Close()
	for height := range network.HeightOf(network.EpochOf(rounds)) {
		apitest.PutSeal(network, history, height+1)
	}
	// The mirror is given no wall clock at all, so a wrong one cannot matter.
	o.m = &mirror{Config: Config{Chain: network.Chain, Log: apitest.Quiet}, store: history, metrics: newMetrics(nil)}
	o.active = map[int]bool{}
	var all []*source
	for i := range upstreams {
		all = append(all, &source{Server: &upstream.Server{URL: fmt.Sprint(i)}})
	}
	o.m.choice = newChoice(all, o.m.metrics.chosen)
	genesis := time.Now()
	due := func(round uint64) time.Time { return genesis.Add(time.Duration(round) * network.Period()) }
	ctx, stop := context.WithTimeout(t.Context(), 10*rounds*network.Period())
	var mu sync.Mutex
	fetch := func(ctx context.Context, u *source) error {
		p := poll{slices.Index(all, u), history.Head().Round + 1, o.m.choice.has(u)}
		a := answerTo(p)
		mu.Lock()
		o.active[p.upstream] = o.active[p.upstream] || p.chosen
		mu.Unlock()
		if !delay.Sleep(ctx, time.Until(due(p.round).Add(a.lag))) || a.err != nil {
			return errors.Join(a.err, ctx.Err())
		}
		opening := apitest.Round(p.round).Proof.Opening
		if a.lie {
			opening = spec.Opening{byte(p.upstream)}
			mu.Lock()
			o.lies++
			mu.Unlock()
		}
		return o.m.takeOpenings(ctx, u, p.round, []spec.Opening{opening})
	}
	var following sync.WaitGroup
	defer following.Wait()
	defer stop()
	for _, u := range all {
		following.Go(func() { _ = o.m.follow(ctx, u, fetch) })
	}
	for head := history.Head(); len(o.lags) < rounds; head = history.Head() {
		if int(head.Round) > len(o.lags) {
			o.lags = append(o.lags, time.Since(due(uint64(len(o.lags)+1))))
		} else if !delay.SleepUnless(head.Changed, time.Minute) {
			continue
		} else {
			t.Fatalf("no round came after %d", head.Round)
		}
	}
	return o
}

// lateRounds counts those that came later than an active member has them.
func (o outcome) lateRounds() (late int) {
	for _, lag := range o.lags {
		if lag > activeLag {
			late++
		}
	}
	return late
}

func TestOneHonestUpstreamInFortyKeepsAMirrorOnTime(t *testing.T) {
	always := func(a answer) func(poll) answer { return func(poll) answer { return a } }
	for name, c := range map[string]struct {
		fault    func(poll) answer
		mostLate int
	}{
		"dead":             {always(dead), 1},
		"hung":             {always(hung), 1},
		"holding back":     {always(holding), 1},
		"lying at once":    {always(answer{lie: true}), 1},
		"lying afterwards": {always(answer{lag: quietLag + time.Millisecond, lie: true}), 1},
		"steadily late":    {always(answer{lag: time.Second}), 1},
		"later every round": {func(p poll) answer {
			return answer{lag: time.Duration(p.round-onset+1) * 90 * time.Millisecond}
		}, 3},
		"in waves": {func(p poll) answer {
			if (p.round+uint64(p.upstream/13))%3 == 0 {
				return answer{lag: activeLag}
			}
			return answer{lag: time.Second}
		}, 0},
		"prompt until chosen": {func(p poll) answer {
			if p.chosen {
				return hung
			}
			return answer{lag: activeLag}
		}, 0},
		// This is the worst that they can do, and they can keep it up.
		"just ahead of a quiet member": {always(answer{lag: quietLag - time.Millisecond}), rounds},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				o := play(t, func(p poll) answer {
					if p.upstream == honest || p.round < onset {
						return inHealth(p)
					}
					return c.fault(p)
				})
				if slices.Max(o.lags) > quietLag || o.lateRounds() > c.mostLate {
					t.Errorf("the lags were %v", o.lags)
				}
			})
		})
	}
}

// Each round's openers are on time although they are quiet, and here they even come first.
func TestOnlyThreeOfFortyHealthyUpstreamsAreMadeActive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := play(t, func(p poll) answer {
			if p.upstream%10 == int(p.round%10) {
				return answer{lag: activeLag / 2}
			}
			return inHealth(p)
		})
		for i, active := range o.active {
			if active != (i < mostChosen) || o.lateRounds() > 0 {
				t.Fatalf("the active upstreams were %v, and the lags %v", o.active, o.lags)
			}
		}
	})
}

func TestChosenUpstreamsThatFailAreReplacedButForTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := play(t, func(p poll) answer {
			if p.upstream < mostChosen {
				return dead
			}
			return inHealth(p)
		})
		var chosen []string
		for _, u := range o.m.choice.chosen {
			chosen = append(chosen, u.URL)
			if !o.m.metrics.chosen.DeleteLabelValues(u.URL) {
				t.Errorf("the metric lacks upstream %s", u.URL)
			}
		}
		if chosen[0] != "0" || slices.Contains(chosen, "1") || slices.Contains(chosen, "2") || o.m.metrics.chosen.DeleteLabelValues("1") {
			t.Errorf("the chosen are %v, or the metric names another", chosen)
		}
	})
}

// Every lie costs the mirror a check, and 39 liars must not have it do nothing else.
func TestALiarCannotShortenItsPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turn := 0
		o := play(t, func(p poll) answer {
			if p.upstream != 0 {
				return inHealth(p)
			}
			turn++
			return []answer{{lag: -time.Hour, lie: true}, {lag: -time.Hour, err: holding.err}}[turn%2]
		})
		if o.lies > 10 {
			t.Errorf("it heard %d lies in %d rounds", o.lies, rounds)
		}
	})
}

// Each try may cost the mirror a handshake.
func TestAnUpstreamCannotMakeAMirrorSpin(t *testing.T) {
	for most, err := range map[int]error{10: new(tls.CertificateVerificationError), 30: holding.err} {
		synctest.Test(t, func(t *testing.T) {
			tries := 0
			play(t, func(p poll) answer {
				if p.upstream != 0 {
					return inHealth(p)
				}
				tries++
				return answer{lag: -time.Hour, err: err}
			})
			if tries > most {
				t.Errorf("after %T it tried %d times in %d rounds", err, tries, rounds)
			}
		})
	}
}

// Otherwise a liar that waited for the mirror to have each round would pass for a live upstream, and be handed claims.
func TestALateLieIsStillALie(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := play(t, func(p poll) answer {
			if p.upstream == 1 {
				return answer{lag: 2 * activeLag, lie: true}
			}
			return inHealth(p)
		})
		if slices.ContainsFunc(o.m.choice.chosen, func(u *source) bool { return u.URL == "1" }) {
			t.Error("the liar is still chosen")
		}
	})
}

// Each request to any of 39 upstreams meets a random fate, which may depend on whether it is chosen.
func TestUpstreamsThatFailAtRandom(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			random := rand.New(rand.NewPCG(seed, 0))
			o := play(t, func(p poll) answer {
				if p.upstream == honest {
					return inHealth(p)
				}
				mu.Lock()
				defer mu.Unlock()
				lag := time.Duration(random.IntN(1+int(seed)*400)) * time.Millisecond
				fates := []answer{dead, hung, holding, {lag: lag, lie: true}, {lag: lag, err: holding.err}, {lag: lag}}
				if p.chosen && seed%2 == 0 {
					fates = fates[:5]
				}
				return fates[random.IntN(len(fates))]
			})
			if slices.Max(o.lags) > quietLag {
				t.Errorf("seed %d: %v", seed, o.lags)
			}
		})
	}
}

// An honest upstream gives one bad answer as it goes down (a proxy's page with status 200), and is back after 16 s.
// A round later the other 39 fail.
func TestAnUpstreamThatIsBackIsHeardAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var once sync.Once
		o := play(t, func(p poll) (a answer) {
			if p.upstream != honest && p.round >= 10 {
				return dead
			} else if p.upstream != honest || p.round >= 9 {
				return inHealth(p)
			}
			a = answer{lag: -time.Hour, err: dead.err}
			once.Do(func() { a = answer{lag: -time.Hour, lie: true} })
			return a
		})
		if slices.Max(o.lags) > time.Second {
			t.Errorf("the lags were %v", o.lags)
		}
	})
}
