package monitor

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// until runs the stage until member 0 reports a state, and returns how long that took.
func (s *stage) until(state string, limit time.Duration) (r *status.Report, took time.Duration) {
	s.t.Helper()
	began := time.Now()
	for r = s.run(1); r.State != state; r = s.run(1) {
		if time.Since(began) > limit {
			s.t.Fatalf("not %s after %v:\n%s", state, limit, r.Table())
		}
	}
	return r, time.Since(began)
}

func TestAgreementThatIsStuckForNoVisibleReasonIsNoticedWithMinutesLeft(t *testing.T) {
	play(t, func(s *stage) {
		s.stick(true)
		r, _ := s.until(status.AgreementOverdue, 2*time.Minute)
		left := time.Millisecond * time.Duration(r.Agreement.LeftMS)
		first, _, _ := strings.Cut(r.Table(), "\n")
		if left < 3*time.Minute || first != fmt.Sprint("!!! AGREEMENT IS OVERDUE: rounds stop in ", left) || r.Alarm() == nil {
			s.t.Fatalf("%v\n%s", r.Alarm(), r.Table())
		}
		_, took := s.until(status.AgreementStopped, schedule.Of(chain()).WorstHeight())
		r, more := s.until(status.Halted, left)
		if miss := took + more - left; miss < 0 || miss > 8*time.Second {
			s.t.Errorf("%v were said to be left, and the halt showed after %v", left, took+more)
		}
		if !strings.HasPrefix(r.Table(), "!!! AGREEMENT HAS STOPPED: rounds have stopped") || r.Agreement.Resume != nil {
			s.t.Error(r.Table())
		}
		s.stick(false)
		s.until(status.OnTime, 5*time.Second)
		s.run(1)
		log := s.log.String()
		if strings.Count(log, `ERROR msg="agreement`) < 6 || !strings.Contains(log, "rounds_stop_in=3m") ||
			!strings.Contains(log, "agreement goes on again") {
			s.t.Error(log)
		}
	})
}

func TestLostRecordsAreExplainedWithinSeconds(t *testing.T) {
	play(t, func(s *stage) {
		s.stick(true)
		s.set(actor{recordless: true}, 1, 2, 3, 4)
		s.set(actor{recordless: true, blocksBehind: 1}, 5)
		s.set(actor{dead: true}, 6)
		r, _ := s.until(status.AgreementStopped, 9*time.Second)
		height, resume := s.head().Sealed+2, r.Agreement.Resume
		if resume == nil || resume.Needed != 4 || len(resume.Candidates) != 4 || r.Agreement.Height != height {
			s.t.Fatalf("%+v\n%s", resume, r.Table())
		}
		for _, want := range []string{"1. Bring back the 1 ", "exactly 4 ", fmt.Sprint("resume --keys DIR --height ", height)} {
			if !strings.Contains(r.Table(), want) {
				s.t.Errorf("no %q in\n%s", want, r.Table())
			}
		}
		if again, err := status.Parse(r.JSON()); err != nil || again.Table() != r.Table() {
			s.t.Errorf("the report did not survive JSON: %v", err)
		}
		s.set(actor{abstains: true}, 1) // its record counts before it votes
		if resume := s.run(2).Agreement.Resume; resume.Needed != 3 || slices.Contains(resume.Candidates, chain().Members[1].Name) {
			s.t.Errorf("after one has resumed: %+v", resume)
		}
		s.set(actor{}, 1, 2, 3, 4)
		s.until(status.OnTime, 2*time.Second)
	})
}

func TestNobodyIsToldToResumeAtAHeightThatAHandoverProves(t *testing.T) {
	changed := chaintest.New(1, 7, chain().Params)
	handover, held := changed.Change(2, spec.Changes{Renewals: changed.Renew(2, 6)}), changed.AtGenesis()
	playOn(t, held, func(s *stage) {
		s.stick(true)
		s.set(actor{recordless: true, blocksBehind: int(s.head().Sealed)}, 0, 1, 2, 3, 4, 5, 6)
		chaintest.Must(0, held.Extend(handover))
		r := s.run(60)
		if advice := strings.Join(r.Advice(), " "); r.Agreement.Resume != nil || !strings.Contains(advice, "handover proves") {
			s.t.Error(r.Table())
		}
	})
}

func TestAHaltIsNotAnnouncedAsStillToCome(t *testing.T) {
	play(t, func(s *stage) {
		s.stick(true)
		s.set(actor{dead: true}, 4, 5, 6)
		r := s.run(60)
		if r.SealedRound <= r.Round || r.Agreement.LeftMS != 0 || !strings.HasPrefix(r.Table(), "!!! AGREEMENT HAS STOPPED: rounds have stopped") {
			s.t.Error(r.Table())
		}
	})
}

// Members 5 and 6 collude, and only say that they have lost their records. One honest loss then has the
// status ask for one resume, and a fork of seven members takes just those three.
func TestAdviceThatColludersCanBringAboutWarnsOfAFork(t *testing.T) {
	play(t, func(s *stage) {
		s.stick(true)
		s.set(actor{recordless: true}, 1, 5, 6)
		r := s.run(10)
		if advice := strings.Join(r.Advice(), " "); !strings.Contains(advice, "exactly 1 ") ||
			!strings.Contains(advice, "enough for a fork. With 1 resumed at this height, 2 colluders") {
			s.t.Error(r.Table())
		}
	})
}

func TestAForkOf120TakesThreeResumesHoweverTheyAreSpread(t *testing.T) {
	for earlier := range 4 {
		r := status.Report{Quorum: 81, Members: make([]status.Member, 120)}
		for i := range r.Members {
			r.Members[i].Says = &status.Claims{Resumed: i < earlier}
		}
		for more := 1; more <= 4; more++ {
			if warning := r.ForkWarning(more); (warning != "") != (earlier+more >= 3) {
				t.Errorf("%d resumes after %d: %q", more, earlier, warning)
			}
		}
	}
}

// Each resume too many is a step towards a fork.
func TestAMemberThatSendsNoSharesStillCountsAsHavingItsRecord(t *testing.T) {
	play(t, func(s *stage) {
		s.stick(true)
		s.set(actor{recordless: true}, 1, 2, 3)
		s.set(actor{stale: 20}, 4)
		r := s.run(15)
		if r.Members[4].State != status.Silent || r.Agreement.Resume == nil || r.Agreement.Resume.Needed != 1 {
			s.t.Errorf("%+v\n%s", r.Agreement.Resume, r.Table())
		}
	})
}

func TestANewBlockEndsTheAlarmAtOnce(t *testing.T) {
	play(t, func(s *stage) {
		s.stick(true)
		s.set(actor{abstains: true}, 1, 2, 3)
		s.want(s.run(70), status.AgreementStopped, -1)
		s.stick(false)
		s.want(s.run(1), status.OnTime, -1)
	})
}

func TestNobodyIsToldToResumeWhenThatCannotHelp(t *testing.T) {
	play(t, func(s *stage) {
		s.stick(true)
		s.set(actor{recordless: true}, 1)
		s.set(actor{dead: true}, 4, 5, 6)
		if a := s.run(10).Agreement; a.State != status.Stopped || a.Resume != nil {
			s.t.Errorf("%+v", a)
		}
	})
}

func TestFaultyMembersAndBriefLossesRaiseNoAlarm(t *testing.T) {
	play(t, func(s *stage) {
		s.set(actor{recordless: true, blocksBehind: -1000}, 1, 2)
		for range 30 {
			s.set(actor{recordless: true}, 3)
			s.run(3)
			s.set(actor{}, 3)
			if r := s.run(3); r.Alarm() != nil || r.Agreement.Height != s.head().Sealed+2 {
				s.t.Fatal(r.Table())
			}
		}
		if strings.Contains(s.log.String(), "ERROR") {
			s.t.Error(&s.log)
		}
	})
}

func TestAMemberThatLacksBlocksBlamesOnlyItself(t *testing.T) {
	play(t, func(s *stage) {
		for range 200 {
			s.set(actor{blocksBehind: int(s.head().Sealed) - 2}, 0)
			s.run(1)
		}
		s.want(s.run(1), status.OnTime, 1)
	})
}

func TestAMemberThatIsPausedAgainAndAgainSeesAgreementStop(t *testing.T) {
	play(t, func(s *stage) {
		s.stick(true)
		s.set(actor{recordless: true}, 1, 2, 3)
		for range 4 {
			s.pause(4*time.Second, actor{})
			s.run(2)
		}
		s.want(s.monitors[0].Report(), status.AgreementStopped, -1)
	})
}

func TestTheTimerAfterAHalt(t *testing.T) {
	c := chain()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour)
		// Height 11 begins when round 151 is open.
		if a := status.NewBlockTimer(c, 10, time.Now()).Judge(time.Now(), 10, 151, false); a.State != status.Stopped {
			t.Errorf("a server that starts long after the height did says %+v", a)
		}
		timer := status.NewBlockTimer(c, 10, time.Now())
		if a := timer.Judge(time.Now(), 10, 150, false); a.Alarming() {
			t.Errorf("while the members wait for a round: %+v", a)
		}
		for certified := uint64(10); certified < 20; certified++ {
			time.Sleep(20 * time.Second)
			if a := timer.Judge(time.Now(), certified, c.RoundsThrough(certified-2), false); a.Alarming() || a.LeftMS == 0 {
				t.Errorf("while they work off the backlog: %+v", a)
			}
		}
	})
}

// A write of its signing record that never returns stops a member's votes and its watch, but not its shares.
func TestAMemberWhoseHeartbeatsHaveStoppedDoesNotCount(t *testing.T) {
	play(t, func(s *stage) {
		thaw := make(chan struct{})
		s.set(actor{frozen: thaw}, 1)
		if r := s.run(65); r.Members[1].State != status.Silent || r.Margin != 1 {
			s.t.Error(r.Table())
		}
		close(thaw)
		s.want(s.run(5), status.OnTime, 2)
	})
}
