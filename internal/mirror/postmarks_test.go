package mirror_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/mirror"
	"tallyglass.example/tallyglass/internal/slips"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

// sponsors are upstreams that note in which order they are asked for a postmark.
type sponsors struct {
	urls  []string
	now   func() time.Time
	mu    sync.Mutex
	asked []int
}

func startSponsors(t *testing.T, answers ...func(spec.Slip) (spec.Postmark, error)) *sponsors {
	s := new(sponsors)
	for i, answer := range answers {
		member := apitest.Start(t, func(c *api.Config) {
			c.Postmark = func(slip spec.SignedSlip) (spec.Postmark, error) {
				s.mu.Lock()
				s.asked = append(s.asked, i)
				s.mu.Unlock()
				return answer(slip.Slip)
			}
		})
		member.Open(1)
		member.SetClock(net.Due(1).Add(net.Period() / 2)) // away from the peak, for which each request would wait
		s.urls, s.now = append(s.urls, member.URL), member.Now
	}
	return s
}

func (s *sponsors) ask(m running, organiser string) (status int, asked []int, took time.Duration) {
	m.t.Helper()
	slip, began := net.Slip(organiser, 5, 0), time.Now()
	a := apitest.Do(http.MethodPost, fmt.Sprintf("%s/v1/postmarks?slip=%x", m.url, slip.Bytes()))
	if postmark, _ := spec.ParsePostmark(a.Body); a.Status == http.StatusOK && net.CheckPostmark(slip.Slip, postmark) != nil {
		m.t.Errorf("the mirror has passed on %s", a.Body)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	asked, s.asked = s.asked, nil
	return a.Status, asked, time.Since(began)
}

func soundSponsor(s spec.Slip) (spec.Postmark, error) { return net.Postmark(s), nil }

func TestAMirrorGetsPastBadSponsorsAndThenSeldomAsksThem(t *testing.T) {
	silent := func(spec.Slip) (spec.Postmark, error) { time.Sleep(slips.Patience); return nil, slips.ErrNoQuorum }
	liar := func(s spec.Slip) (spec.Postmark, error) { s.First++; return net.Postmark(s), nil }
	denier := func(spec.Slip) (spec.Postmark, error) { return nil, slips.ErrUsed }
	bubble.Test(t, func(t *testing.T) {
		s := startSponsors(t, soundSponsor, silent, silent, liar, denier, soundSponsor, soundSponsor)
		c := config(t.TempDir(), s.now, s.urls...)
		c.Organisers = []spec.Hash{net.Slip("ann", 5, 0).Organiser}
		m := start(t, c)
		m.awaitStatus("/v1/rounds/1", 200)
		if status, asked, _ := s.ask(m, "ann"); status != 200 || !slices.Equal(asked, []int{0}) {
			t.Errorf("a listed slip got %d, from %v", status, asked)
		}
		firsts := map[int]int{}
		for i := range 150 {
			status, asked, took := s.ask(m, fmt.Sprint(i))
			if firsts[asked[0]]++; status != 200 || took > 710*time.Millisecond || (len(asked) > 1 && asked[1] != 0) {
				t.Fatalf("a slip got %d after %v, from %v", status, took, asked)
			}
		}
		// By chance alone they would be first 86 times.
		if bad := firsts[1] + firsts[2] + firsts[3] + firsts[4]; bad > 30 || firsts[5]+firsts[6] < 20 {
			t.Errorf("the upstreams were asked first so often: %v", firsts)
		}
	})
}

func TestARelayPassesOnPostmarksAndItsOwnMembersRefusal(t *testing.T) {
	used := net.Slip("bob", 5, 0).Slip
	strict := func(s spec.Slip) (spec.Postmark, error) {
		if s == used {
			return nil, slips.ErrUsed
		}
		return soundSponsor(s)
	}
	bubble.Test(t, func(t *testing.T) {
		s := startSponsors(t, strict, strict, strict, strict)
		c := config(t.TempDir(), s.now, s.urls...)
		c.Pinned = s.urls[0]
		m := start(t, c)
		relay := start(t, config("", s.now, m.url))
		relay.awaitStatus("/v1/rounds/1", 200)
		if status, asked, _ := s.ask(relay, "ann"); status != 200 || len(asked) != 1 {
			t.Errorf("a sound slip got %d, from %v", status, asked)
		}
		if status, asked, _ := s.ask(relay, "bob"); status != http.StatusConflict || len(asked) > 2 {
			t.Errorf("a slip with used numbers got %d, from %v", status, asked)
		}
		if relay.count("tallyglass_slips_total", "postmarked") != 1 || m.count("tallyglass_slips_total", "used") != 1 {
			t.Error("the metrics have missed a slip")
		}
	})
}

func TestAFloodOfSlipsTakesFewConnectionsUpstreamAndDelaysNoListedOne(t *testing.T) {
	ann := net.Slip("ann", 5, 0).Slip
	bubble.Test(t, func(t *testing.T) {
		s := startSponsors(t, func(slip spec.Slip) (spec.Postmark, error) {
			if slip == ann {
				return soundSponsor(slip)
			}
			time.Sleep(2 * time.Second)
			return nil, slips.ErrNoQuorum
		})
		c := config(t.TempDir(), s.now, s.urls...)
		c.Organisers = []spec.Hash{ann.Organiser}
		m := start(t, c)
		m.awaitStatus("/v1/rounds/1", 200)
		var flood sync.WaitGroup
		defer flood.Wait()
		for i := range 300 {
			slip := net.Slip(fmt.Sprint(i), 5, 0)
			flood.Go(func() { apitest.Do(http.MethodPost, fmt.Sprintf("%s/v1/postmarks?slip=%x", m.url, slip.Bytes())) })
		}
		time.Sleep(time.Second)
		if status, asked, took := s.ask(m, "ann"); status != 200 || len(asked) != 48+1 || took > 0 {
			t.Errorf("a listed slip got %d after %v, as one of %d at the member", status, took, len(asked))
		}
	})
}

// The guide has each mirror pin its own member, and name other operators' mirrors for the rest.
func TestASlipAmongMirrorsThatFollowEachOtherTakesOneSponsorsRoom(t *testing.T) {
	const operators = 8
	bubble.Test(t, func(t *testing.T) {
		var full atomic.Bool
		first := func(slip spec.Slip) (spec.Postmark, error) {
			if full.Load() {
				return nil, slips.ErrFull
			}
			return soundSponsor(slip)
		}
		members := slices.Repeat([]func(spec.Slip) (spec.Postmark, error){soundSponsor}, operators)
		members[0] = first
		s := startSponsors(t, members...)
		var configs []mirror.Config
		for _, own := range s.urls {
			c := config(t.TempDir(), s.now, own)
			c.Pinned = own
			configs = append(configs, c)
		}
		var mirrors []running
		for i, c := range configs {
			for _, other := range slices.Delete(slices.Clone(configs), i, i+1) {
				c.Upstreams = append(c.Upstreams, apitest.Upstream("http://"+other.Listener.Addr().String()))
			}
			mirrors = append(mirrors, start(t, c))
		}
		for _, m := range mirrors {
			m.awaitStatus("/v1/rounds/1", 200)
		}
		// A member that has often been full must keep its place.
		for part, sponsors := range []int{1, 2, 1} {
			full.Store(sponsors == 2)
			for i := range 12 {
				status, asked, took := s.ask(mirrors[0], fmt.Sprint(part, i))
				if status != 200 || took > 100*time.Millisecond || len(asked) != sponsors || asked[0] != 0 {
					t.Fatalf("slip %d of part %d got %d after %v, from the members %v", i, part, status, took, asked)
				}
			}
		}
	})
}

func TestAnUpstreamThatIsNotPinnedCannotCallASlipUsedByItself(t *testing.T) {
	denier := func(spec.Slip) (spec.Postmark, error) { return nil, slips.ErrUsed }
	for want, second := range map[int]func(spec.Slip) (spec.Postmark, error){200: soundSponsor, 409: denier} {
		bubble.Test(t, func(t *testing.T) {
			s := startSponsors(t, denier, second)
			c := config(t.TempDir(), s.now, s.urls...)
			c.Organisers = []spec.Hash{net.Slip("ann", 5, 0).Organiser}
			m := start(t, c)
			m.awaitStatus("/v1/rounds/1", 200)
			if status, asked, _ := s.ask(m, "ann"); status != want {
				t.Errorf("a slip got %d from %v, and not %d", status, asked, want)
			}
		})
	}
}
