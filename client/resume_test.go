package client_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"path"
	"strconv"
	"testing"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

// The client reads the first seal ahead, and the beacon halts. A resume then pins other certificates.
func TestNoRoundIsBuiltFromASealThatAResumeHasReplaced(t *testing.T) {
	for _, hasNext := range []bool{false, true} {
		bubble(t, fmt.Sprint("the next block is sealed: ", hasNext), func(t *testing.T) {
			resumeAfter(t, 20*time.Second, hasNext)
		})
	}
}

func TestAResumeThatMakesNoRoundLateChangesNoBytesEither(t *testing.T) {
	onFakeClock(t, func(t *testing.T) { resumeAfter(t, 0, false) })
}

func resumeAfter(t *testing.T, halt time.Duration, hasNext bool) {
	n := chaintest.New(3, 7, spec.Params{StartMS: changingParams.StartMS + 4000, RoundsPerEpoch: 2, EpochsPerBlock: 2})
	resumes := n.Due(1).Add(halt)
	before, after := onSecondSeal(always(404, nil), withOtherFirstSeal(n)), serving(n, 0)
	if !hasNext {
		after = onSecondSeal(always(404, nil), after)
	}
	head := func() uint64 {
		if time.Now().Before(resumes) {
			return 0
		}
		return 4
	}
	c := newClientOf(n, newFleet(func(r *http.Request) (*http.Response, error) {
		switch {
		case isStream(r):
			return streamOf(r, head, func(number uint64) []byte { return n.Open(number).JSON() })
		case head() > 0:
			return after(r)
		case isSeal(r) || isLineage(r):
			return before(r)
		}
		return respond(404, nil)
	}))
	wantKeptBytes(t, n, c, 4)
}

// stalledAt is a server whose newest seal is that of a height, until a resume replaces it. No round is late.
func stalledAt(n *chaintest.Network, height uint64, resumes time.Time) server {
	rest, replaced := punctual(n), n.OtherSeal(height).JSON()
	return func(r *http.Request) (*http.Response, error) {
		epoch, _ := strconv.ParseUint(path.Base(path.Dir(r.URL.Path)), 10, 64)
		switch {
		case time.Now().After(resumes):
		case isSeal(r) && n.HeightOf(epoch) == height:
			return respond(200, replaced)
		case isSeal(r) && n.HeightOf(epoch) > height:
			return respond(404, nil)
		case isStream(r):
			return writing(r, func(w io.Writer) {
				w.Write(spec.StreamHead{Sealed: height}.Event())
				io.Copy(w, chaintest.Must(rest(r)).Body)
			})
		}
		return rest(r)
	}
}

// The client reads that seal as the second of two, so only its streams' heads say that there is no next.
func TestAClientThatIsFollowingGivesNoReplacedSeal(t *testing.T) {
	n := chaintest.New(3, 7, spec.Params{StartMS: changingParams.StartMS, RoundsPerEpoch: 2, EpochsPerBlock: 2})
	for _, height := range []uint64{3, 4} {
		first := n.RoundsThrough(height-1) + 1
		current, missing := stalledAt(n, height, n.Due(first-2)), stalledAt(n, height, n.Due(1000))
		for name, servers := range map[string][]server{"alone": {current}, "its first mirror misses it": {missing, current}} {
			bubble(t, fmt.Sprint(name, "/", height), func(t *testing.T) {
				c := newClientOf(n, newFleet(servers...))
				wantKeptBytes(t, n, c, n.RoundsThrough(height))
			})
		}
	}
}

func TestAResumeThatEveryMirrorHasMissedChangesNoBytes(t *testing.T) {
	if known.Bug(t, "TG2", `round 1 has the replaced certificate`) {
		return
	}
	n := chaintest.New(3, 7, spec.Params{StartMS: changingParams.StartMS, RoundsPerEpoch: 2, EpochsPerBlock: 2})
	onFakeClock(t, func(t *testing.T) { wantKeptBytes(t, n, newClientOf(n, newFleet(stalledAt(n, 1, n.Due(1000)))), 1) })
}

func wantKeptBytes(t *testing.T, n *chaintest.Network, c *client.Client, through uint64) {
	for round := uint64(1); round <= through; round++ {
		if r := chaintest.Must(c.Wait(t.Context(), round)); !bytes.Equal(r.JSON(), n.Open(round).JSON()) {
			t.Errorf("round %d has the replaced certificate", round)
		}
	}
}

// withSeals has another server answer for the seals.
func withSeals(seals, rest server) server {
	return func(r *http.Request) (*http.Response, error) {
		if isSeal(r) {
			return seals(r)
		}
		return rest(r)
	}
}

// sayingSealed puts a head before each of a stream's events.
func sayingSealed(height func() uint64, rest server) server {
	return func(r *http.Request) (*http.Response, error) {
		if !isStream(r) {
			return rest(r)
		}
		return writing(r, func(w io.Writer) {
			body := chaintest.Must(rest(r)).Body
			for piece := make([]byte, 1<<10); ; {
				size, err := body.Read(piece)
				if err != nil {
					return
				}
				w.Write(append(spec.StreamHead{Sealed: height()}.Event(), piece[:size]...))
			}
		})
	}
}

func TestAMirrorThatHidesAResumeChangesNoBytes(t *testing.T) {
	n := chaintest.New(3, 7, spec.Params{StartMS: changingParams.StartMS, RoundsPerEpoch: 2, EpochsPerBlock: 5})
	for height := uint64(3); height <= 6; height++ {
		bubble(t, fmt.Sprint(height), func(t *testing.T) {
			liar := withSeals(stalledAt(n, height, n.Due(1000)), punctual(n))
			good := withSeals(slow(400*time.Millisecond, punctual(n)), punctual(n))
			wantKeptBytes(t, n, newClientOf(n, newFleet(good, liar)), n.RoundsThrough(height))
		})
	}
}

// Just before each block, it calls that block's seal the newest. The good mirror is distant.
func TestAMirrorThatFeignsAStallDelaysNoRound(t *testing.T) {
	n := chaintest.New(3, 7, spec.Params{StartMS: changingParams.StartMS, RoundsPerEpoch: 2, EpochsPerBlock: 15})
	coming := func() uint64 { return n.HeightOf(n.EpochOf(current() + 1)) }
	onFakeClock(t, func(t *testing.T) {
		liar := withSeals(always(404, nil), sayingSealed(coming, punctual(n)))
		c := newClientOf(n, newFleet(withSeals(slow(400*time.Millisecond, punctual(n)), punctual(n)), liar))
		for round := uint64(1); round <= n.RoundsThrough(2)+1; round++ {
			if late := time.Since(chaintest.Must(c.Wait(t.Context(), round)).Due); round > 1 && late > 250*time.Millisecond {
				t.Errorf("round %d was %v late", round, late)
			}
		}
	})
}
