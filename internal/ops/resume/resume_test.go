package resume_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/ops/resume"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

var net = apitest.Network()

// A scene is member 0 and a mirror, when all have lost their records and wait at height 4.
type scene struct {
	resume.Request
	ownView, mirrorView status.Report
	member, mirror      *apitest.Server
	served              atomic.Pointer[[2][]byte] // both views, as the servers' goroutines may read them
}

func (s *scene) Check(ctx context.Context) (resume.Findings, error) {
	s.serveViews()
	return s.Request.Check(ctx)
}

func (s *scene) Do(ctx context.Context) (resume.Findings, error) {
	s.serveViews()
	return s.Request.Do(ctx)
}

func (s *scene) serveViews() { s.served.Store(&[2][]byte{s.ownView.JSON(), s.mirrorView.JSON()}) }

func view(of, relays int, height uint64) status.Report {
	r := status.Report{
		Chain: net.Hash(), ViewOf: net.Members[of].Name, Relays: relays, Quorum: net.Quorum(),
		Agreement: status.Agreement{State: status.Stopped, Height: height, Resume: &status.Resume{Needed: 3}},
	}
	for _, m := range net.Members {
		r.Members = append(r.Members, status.Member{Name: m.Name, Says: &status.Claims{Certified: height - 1}})
	}
	return r
}

func newScene(t *testing.T, height uint64) *scene {
	s := &scene{ownView: view(0, 0, height), mirrorView: view(1, 1, height)}
	s.Keys, s.Height = t.TempDir(), height
	s.RiskFork = true                                                           // which any resume among four members does
	s.LastRound, s.LastSealed = new(uint64), new(uint64)                        // which forbid no height
	seed := chaintest.Must(io.ReadAll(io.LimitReader(chaintest.Random(1), 32))) // member 0's
	check(t, os.WriteFile(keyfolder.SeedPath(s.Keys), fmt.Appendf(nil, "TALLYGLASS-SECRET-SEED-1-%x", seed), 0o600))
	s.serveViews()
	s.member = apitest.Start(t, func(c *api.Config) { c.Status = func() []byte { return s.served.Load()[0] } })
	s.mirror = apitest.Start(t, func(c *api.Config) { c.Status = func() []byte { return s.served.Load()[1] } })
	for _, server := range []*apitest.Server{s.member, s.mirror} {
		server.Seal(max(height, 2) - 2)
		s.Servers = append(s.Servers, chaintest.Must(upstream.New(server.URL)))
	}
	return s
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAResumeWritesOneRecord(t *testing.T) {
	s := newScene(t, 4)
	path := keyfolder.RecordPath(s.Keys)
	check(t, os.WriteFile(path, []byte("damaged"), 0o600))
	s.ownView.Members[3].Says = nil
	found, err := s.Do(t.Context())
	check(t, err)
	r := chaintest.Must(signstate.Load(path))
	if r.Resumed != 4 || found.Needed != 3 || found.Mirrors != 1 || len(found.Absent) != 1 ||
		!strings.Contains(found.ForkWarning, "With 3 resumed") {
		t.Errorf("the record is %+v, after %+v", r, found)
	}
	if _, err := s.Do(t.Context()); !errors.Is(err, resume.ErrRefused) {
		t.Errorf("a second time: %v", err)
	}
}

func TestWhatPreventsAResume(t *testing.T) {
	for name, c := range map[string]struct {
		spoil   func(*scene)
		want    string
		isClaim bool // so that it can be ignored
	}{
		"a sound record":   {func(s *scene) { signstate.Create(keyfolder.RecordPath(s.Keys)) }, "sound signing record", false},
		"a record in use":  {func(s *scene) { s.ownView.Members[0].Says.HasRecord = true }, "in memory", false},
		"a height too low": {func(s *scene) { s.Height = 3 }, "waits at height 4", false},
		"one too high":     {func(s *scene) { s.Height = 40 }, "waits at height 4", false},
		"later work":       {func(s *scene) { heightdir.Beside(s.Keys).Put(5, "block", nil) }, "worked on height 5", false},
		"a mirror's seal":  {func(s *scene) { s.mirror.Store.PutSeals(net.Seal(3)) }, "height 4 is certified", false},
		"a dead mirror":    {func(s *scene) { s.mirror.Stop() }, "does not answer", false},
		"a stopped member": {func(s *scene) { s.member.Stop() }, "start the member", false},
		"another member":   {func(s *scene) { s.ownView = view(2, 0, 4) }, "is not the member", false},
		"a relayed view":   {func(s *scene) { s.ownView.Relays = 1 }, "is not the member", false},

		"a member has it":    {func(s *scene) { s.mirrorView.Members[2].Says.Certified = 4 }, "height 4 is certified", true},
		"others are behind":  {func(s *scene) { s.mirrorView = view(1, 1, 3) }, "wait at height 3", true},
		"enough have a vote": {func(s *scene) { s.ownView.Agreement.Resume = nil }, "no more members need", true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, 4)
			c.spoil(s)
			_, err := s.Do(t.Context())
			r, _ := signstate.Load(keyfolder.RecordPath(s.Keys))
			if err == nil || !strings.Contains(err.Error(), c.want) || r.Resumed != 0 {
				t.Fatalf("want %q, and got %v with the record %+v", c.want, err, r)
			}
			s.IgnoreClaims = true
			if _, err := s.Do(t.Context()); (err == nil) != c.isClaim {
				t.Errorf("with claims ignored: %v", err)
			}
		})
	}
}

func TestMembersThatLostEverythingCannotBeginTheChainAgain(t *testing.T) {
	s := newScene(t, 1)
	s.IgnoreClaims = true
	if _, err := s.Do(t.Context()); !errors.Is(err, resume.ErrRefused) {
		t.Errorf("with a mirror that is as empty as the members: %v", err)
	}
	s.IgnoreClaims = false
	check(t, s.mirror.Store.PutShares(apitest.Shares(0), apitest.Shares(1)))
	check(t, s.mirror.Store.PutClaims(1, net.Record(1)))
	check(t, s.mirror.Store.PutTip(net.Seal(1).Epochs))
	if _, err := s.Do(t.Context()); !errors.Is(err, resume.ErrRefused) {
		t.Errorf("with a mirror that has the first block: %v", err)
	}
	s.Servers = s.Servers[:1]
	if _, err := s.Do(t.Context()); !errors.Is(err, resume.ErrRefused) {
		t.Errorf("with no mirror: %v", err)
	}
}

func TestStatusAdvisesNoResumeAtTheFirstHeight(t *testing.T) {
	advice := strings.Join(view(0, 0, 1).Advice(), "\n")
	if strings.Contains(advice, "--height") || !strings.Contains(advice, "tallyglass restore") {
		t.Errorf("the advice is:\n%s", advice)
	}
}

// Blocks are sealed a lookahead before their rounds. So servers on folders that are younger than that still open
// the round that is due at their start, and name a latest one, though they may have served later seals and stamps.
func TestFoldersYoungerThanTheLookaheadAllowNoResume(t *testing.T) {
	s := newScene(t, 4)
	s.Servers, s.LastRound, s.LastSealed = nil, nil, nil
	for i := range 2 {
		server := apitest.Start(t, func(c *api.Config) {
			c.Status = func() []byte { return s.served.Load()[i] }
			c.Retired, c.Now = false, func() time.Time { return net.Due(net.RoundsThrough(2)) }
		})
		server.Open(net.RoundsThrough(2))
		s.Servers = append(s.Servers, chaintest.Must(upstream.New(server.URL)))
	}
	_, err := s.Do(t.Context())
	if err == nil {
		t.Fatal("the resume is accepted, though every server started after height 4 had begun")
	} else if !errors.Is(err, resume.ErrRefused) {
		t.Fatal(err)
	}
	s.LastRound = new(net.RoundsThrough(2))
	if _, err := s.Do(t.Context()); !errors.Is(err, resume.ErrRefused) {
		t.Fatalf("with the true last round, and no word of the readers' seals: %v", err)
	}
	s.LastSealed = new(net.RoundsThrough(3))
	if _, err := s.Do(t.Context()); !errors.Is(err, resume.ErrRefused) {
		t.Fatalf("with a reader that holds a later seal: %v", err)
	}
	s.LastSealed = s.LastRound
	_, err = s.Do(t.Context())
	check(t, err)
}

// A mirror that was cut off while the members went on holds just what it would if they had all been down.
func TestAServerThatHasRunSinceTheHeightBeganDoesNotSpeakForTheReaders(t *testing.T) {
	s := newScene(t, 4)
	s.Servers, s.LastRound, s.LastSealed = nil, nil, nil
	begins := schedule.Of(net.Chain).Start(4)
	for i, started := range []time.Time{begins.Add(time.Second), begins.Add(-time.Second)} {
		server := apitest.Start(t, func(c *api.Config) {
			c.Status = func() []byte { return s.served.Load()[i] }
			c.Retired, c.Now = false, func() time.Time { return started }
		})
		server.Seal(2)
		s.Servers = append(s.Servers, chaintest.Must(upstream.New(server.URL)))
	}
	if _, err := s.Check(t.Context()); !errors.Is(err, resume.ErrRefused) {
		t.Errorf("with no word of the readers: %v", err)
	}
	s.LastRound, s.LastSealed = new(net.RoundsThrough(2)), new(net.RoundsThrough(2))
	_, err := s.Check(t.Context())
	check(t, err)
}

// Servers that were all put back on old folders open what those had sealed, and then look as if they had halted.
func TestOldFoldersBesideOldMirrorsAllowNoResume(t *testing.T) {
	s := newScene(t, 4)
	s.Servers, s.LastRound, s.LastSealed = nil, nil, nil
	for i := range 2 {
		server := apitest.Start(t, func(c *api.Config) {
			c.Status = func() []byte { return s.served.Load()[i] }
			c.Retired, c.Now = false, func() time.Time { return net.Due(net.RoundsThrough(9)) }
		})
		server.Open(net.RoundsThrough(2))
		s.Servers = append(s.Servers, chaintest.Must(upstream.New(server.URL)))
	}
	s.IgnoreClaims = true
	if _, err := s.Do(t.Context()); !errors.Is(err, resume.ErrRefused) || !strings.Contains(err.Error(), "--last-round") {
		t.Fatalf("with no server that saw the rounds stop: %v", err)
	}
	s.LastRound, s.LastSealed = new(net.RoundsThrough(2)+1), new(net.RoundsThrough(2))
	if _, err := s.Do(t.Context()); !errors.Is(err, resume.ErrRefused) {
		t.Fatalf("with a reader that got a later round: %v", err)
	}
	s.LastRound = new(net.RoundsThrough(2))
	_, err := s.Do(t.Context())
	check(t, err)
}

// A member stores a handover before its block, and handovers spread by themselves. So one can outlive its block.
func TestAHandoverForbidsAResumeAtItsHeightOrBelow(t *testing.T) {
	for _, height := range []uint64{3, 4, 6} {
		changed := chaintest.New(1, 4, net.Params)
		handover := changed.Change(height, spec.Changes{Renewals: changed.Renew(height, 1)})
		for holder, give := range map[string]func(*scene){
			"the member": func(s *scene) {
				pending := chaintest.Must(store.Open(filepath.Join(s.Keys, "pending", "blocks"), changed.AtGenesis(), apitest.Quiet))
				check(t, errors.Join(pending.PutHandovers(handover), pending.Close()))
			},
			"a mirror": func(s *scene) {
				mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if strings.HasSuffix(r.URL.Path, "/lineage") {
						w.Write(changed.LineageJSON(1, true))
					} else {
						w.Write(apitest.Get(s.mirror.URL + r.RequestURI).Body)
					}
				}))
				t.Cleanup(mirror.Close)
				s.Servers[1] = chaintest.Must(upstream.New(mirror.URL))
			},
		} {
			s := newScene(t, 4)
			s.IgnoreClaims = true
			give(s)
			_, err := s.Do(t.Context())
			if refused := errors.Is(err, resume.ErrRefused); refused != (height >= 4) || (!refused && err != nil) {
				t.Errorf("when %s holds a handover of height %d, a resume at height 4 gives %v", holder, height, err)
			}
		}
	}
}

// renewedAt returns the lineage of a history in which a renewal was agreed at a height.
func renewedAt(height uint64, withChanges bool) []byte {
	changed := chaintest.New(1, 4, net.Params)
	changed.Change(height, spec.Changes{Renewals: changed.Renew(height, 1)})
	return changed.LineageJSON(1, withChanges)
}

func shownByAReader(lineage []byte) func(*spec.Chain) error {
	return func(chain *spec.Chain) error {
		_, err := chain.VerifyLineage(lineage)
		return err
	}
}

func TestAReadersHandoverForbidsAResumeAtItsHeightOrBelow(t *testing.T) {
	for _, height := range []uint64{3, 4, 6} {
		s := newScene(t, 4)
		s.IgnoreClaims, s.ReadersLineage = true, shownByAReader(renewedAt(height, height == 6))
		_, err := s.Do(t.Context())
		if refused := errors.Is(err, resume.ErrRefused); refused != (height >= 4) || (!refused && err != nil) {
			t.Errorf("when a reader holds a handover of height %d, a resume at height 4 gives %v", height, err)
		}
	}
}

// The first committee retired at height 3, and a thief of its keys shows a handover of height 6.
func TestRetiredKeysCannotProveAHeightCertified(t *testing.T) {
	s := newScene(t, 4)
	pending := chaintest.Must(store.Open(filepath.Join(s.Keys, "pending", "blocks"), net.AtGenesis(), apitest.Quiet))
	check(t, errors.Join(pending.PutHandovers(chaintest.Must(spec.ParseLineage(renewedAt(3, true))).Handovers...), pending.Close()))
	s.ReadersLineage = shownByAReader(renewedAt(6, true))
	if _, err := s.Do(t.Context()); errors.Is(err, resume.ErrRefused) || !errors.Is(err, spec.ErrConflict) {
		t.Fatalf("the forged lineage gives %v", err)
	}
	s.ReadersLineage = nil
	_, err := s.Do(t.Context())
	check(t, err)
}

func TestWhatPreventsGivingABlockUp(t *testing.T) {
	record := func(r signstate.Record) func(*scene) {
		return func(s *scene) { check(t, r.Save(keyfolder.RecordPath(s.Keys))) }
	}
	announced := func(s *scene) {
		changed := chaintest.New(1, 4, net.Params)
		changes := spec.Changes{Renewals: changed.Renew(4, 1)}
		changed.Announce(3, changes)
		changed.Change(4, changes)
		record := changed.Record(3).Bytes()
		s.ReadersLineage = shownByAReader(changed.LineageJSON(1, false))
		s.Servers[0] = chaintest.Must(upstream.New(apitest.Proxy(t, s.member.URL, func(r *http.Request, body []byte) []byte {
			if apitest.Asks(r, history.Claims) {
				return append(binary.BigEndian.AppendUint16(nil, uint16(len(record))), record...)
			}
			return body
		})))
	}
	for name, c := range map[string]struct {
		spoil func(*scene)
		want  string // in the refusal, if there is one
	}{
		"a lost record":           {func(*scene) {}, ""},
		"a sound record":          {record(signstate.Record{Noted: 4}), ""},
		"an earlier resume there": {record(signstate.ResumedAt(4)), ""},
		"that block's handover":   {announced, ""},
		"one that had no notice":  {func(s *scene) { s.ReadersLineage = shownByAReader(renewedAt(4, false)) }, "no notice"},
		"a resume just below":     {record(signstate.ResumedAt(3)), "could seal two"},
		"a later handover":        {func(s *scene) { s.ReadersLineage = shownByAReader(renewedAt(5, false)) }, "height 5 is"},
		"a later note":            {record(signstate.Record{Noted: 5}), "past height 4"},
		"later work":              {func(s *scene) { heightdir.Beside(s.Keys).Put(5, "block", nil) }, "worked on height 5"},
		"a mirror's seal":         {func(s *scene) { s.mirror.Store.PutSeals(net.Seal(3)) }, "height 4 is certified"},
		"a reader's round":        {func(s *scene) { *s.LastRound = net.RoundsThrough(2) + 1 }, "was published"},
		"agreement that goes on":  {func(s *scene) { s.ownView.Agreement.State = status.Running }, "has not stopped"},
	} {
		s := newScene(t, 4)
		s.GiveUp, s.ownView.Agreement.Resume, s.ownView.Members[0].Says.HasRecord = true, nil, true
		c.spoil(s)
		found, err := s.Do(t.Context())
		asked := chaintest.Must(heightdir.Beside(s.Keys).IsAskedToGiveUp(4))
		if asked != (c.want == "") || asked != (err == nil) || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("with %s: asked is %v, and the error %v", name, asked, err)
		}
		if cue := schedule.Of(net.Chain).Start(5); asked && !found.NextCue.Equal(cue) {
			t.Errorf("the next cue is given as %v, and is %v", found.NextCue, cue)
		}
	}
}

// The view is of 120 members, of which one has resumed and this is the last that must. That is within the allowance.
func TestAResumeThatMayBeEnoughForAForkIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*scene){
		"another has resumed":    func(s *scene) { s.ownView.Members[2].Says.Resumed = true },
		"another must":           func(s *scene) { s.ownView.Agreement.Resume.Needed = 2 },
		"another is cut off":     func(s *scene) { s.ownView.Members[2].Says = nil },
		"another has gone quiet": func(s *scene) { s.ownView.Members[2].Detail = status.NotAnswering },
		"claims are ignored":     func(s *scene) { s.ownView.Members[2].Says, s.IgnoreClaims = nil, true },
		"a note is unreadable":   func(s *scene) { os.Symlink("nowhere", s.Keys+"/resumed-at-3") },
		"it resumed just before": func(s *scene) {
			before := newScene(t, 3)
			before.Keys = s.Keys
			chaintest.Must(before.Do(t.Context()))
			os.Remove(keyfolder.RecordPath(s.Keys))
		},
	} {
		s := newScene(t, 4)
		for len(s.ownView.Members) < 120 {
			s.ownView.Members = append(s.ownView.Members, status.Member{Name: "more", Says: &status.Claims{Certified: 3}})
		}
		s.RiskFork, s.ownView.Quorum, s.ownView.Agreement.Resume.Needed, s.ownView.Members[1].Says.Resumed = false, 81, 1, true
		chaintest.Must(s.Check(t.Context()))
		spoil(s) // while the operator reads the question
		_, err := s.Do(t.Context())
		if r, _ := signstate.Load(keyfolder.RecordPath(s.Keys)); err == nil || r.Resumed != 0 {
			t.Errorf("%s: it gave %v, and the record %+v", name, err, r)
		}
	}
}
