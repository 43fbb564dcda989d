package upgrade

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/version"
)

const (
	older, newer  = version.Whole, version.Pieces
	others, f, q  = 119, 39, 81
	certifiedHere = 100
)

var first, second = version.Switch{Protocol: older, From: 2}, version.Switch{Protocol: newer, From: 50}

// A view is one of 120 members. At first all are ready for the newer protocol, and know of one switch.
type view struct {
	*Tracker
	t     *testing.T
	peers []Peer
	log   strings.Builder
}

func newView(t *testing.T, known version.Switch) *view {
	v := &view{t: t}
	for i := range others {
		v.peers = append(v.peers, Peer{fmt.Sprint(i), true, certifiedHere, version.Stance{Limit: newer, Switch: known}})
	}
	v.Tracker = &Tracker{Config: Config{
		Choices: Choices{Limit: newer}, Path: filepath.Join(t.TempDir(), "pending", "protocol"),
		Peers: func() []Peer { return v.peers }, Certified: func() uint64 { return certifiedHere },
		Joining: func() []string { return nil }, Log: slog.New(slog.NewTextHandler(&v.log, nil)),
	}}
	v.restart()
	v.must(v.Decided(known))
	return v
}

func (v *view) must(err error) {
	v.t.Helper()
	if err != nil {
		v.t.Fatal(err)
	}
}

func (v *view) restart() {
	tracker, err := Open(v.Config)
	v.must(err)
	v.Tracker = tracker
}

func (v *view) silence(peers int) {
	for i := range peers {
		v.peers[i] = Peer{Name: v.peers[i].Name}
	}
}

func (v *view) expectAssent(when string, want version.Protocol) {
	v.t.Helper()
	if got := v.Assent(); got != want {
		v.t.Errorf("%s, the member assents to %d, and not to %d", when, got, want)
	}
}

func TestASwitchWaitsForEveryMemberButThoseThatTheOperatorNames(t *testing.T) {
	v := newView(t, first)
	v.expectAssent("when all are ready", newer)
	v.silence(1)
	v.expectAssent("with one unheard", 0)
	v.Without = []string{"0"}
	v.expectAssent("with that one named", newer)
	v.peers[1].Limit = older
	v.expectAssent("when another goes back", 0)
	want := &status.Protocol{InForce: older, From: 2, Next: newer, WaitsFor: []string{"1"}, Without: []string{"0"}}
	if got := v.Report("self"); !reflect.DeepEqual(got, want) {
		t.Errorf("the report is %+v", got)
	}
}

func TestASwitchWaitsForANewcomerWhoseMotionHasBeenHandedIn(t *testing.T) {
	v := newView(t, first)
	v.Joining = func() []string { return []string{"new"} }
	v.expectAssent("before it has its seat", 0)
	if got := v.Report("self").WaitsFor; !reflect.DeepEqual(got, v.Joining()) {
		t.Errorf("the switch is said to wait for %v", got)
	}
	v.Without = v.Joining()
	v.expectAssent("with it named", newer)
}

func TestOnlyItsOwnLimitTakesAMemberBack(t *testing.T) {
	v := newView(t, second)
	for i := range others {
		v.peers[i].Limit = older
	}
	v.expectAssent("when the others deny the protocol", 0)
	if v.Protocol(second.From-1) != older || v.Protocol(second.From) != newer {
		t.Error("the protocol does not change at the switch's height")
	}
	v.Limit = older
	v.expectAssent("with a limit", older)
	if v.Protocol(second.From) != older {
		t.Error("the member sends a protocol that is over its limit")
	}
}

func TestANewChainBeginsOnAnOlderProtocolOnlyIfAnHonestMemberAsks(t *testing.T) {
	v := newView(t, version.Switch{})
	expect := func(when string, assent, sent version.Protocol) {
		v.expectAssent(when, assent)
		if got := v.Protocol(1); got != sent {
			t.Errorf("%s, the member sends protocol %d", when, got)
		}
	}
	v.silence(f)
	expect("with f dead", newer, newer)
	v.Limit = older
	expect("with a limit of its own", older, older)
	v.Limit = newer
	for i := range f {
		v.peers[f+i].Limit = older
	}
	expect("when f deny the newer protocol", newer, newer)
	v.peers[2*f].Limit = older
	expect("when more do", older, older)
	v.silence(f + 1)
	expect("without a quorum", 0, older)
}

func TestWhichSwitchAMemberTakesFromItsPeers(t *testing.T) {
	future := version.Switch{Protocol: newer, From: certifiedHere + 2}
	for name, c := range map[string]struct {
		known, told version.Switch
		tellers     int
		taken       bool
	}{
		"a later one from f":               {first, second, f, false},
		"a later one from f + 1":           {first, second, f + 1, true},
		"any from f + 1, on an empty disk": {version.Switch{}, first, f + 1, true},
		"one beyond its blocks":            {first, future, others, false},
		"an earlier one from 2f":           {second, first, 2 * f, false},
		"an earlier one from 2f + 1":       {second, first, 2*f + 1, true},
		"from those that have not decided": {future, first, others, false},
	} {
		v := newView(t, c.known)
		v.silence(others)
		for i := range c.tellers {
			v.peers[i] = Peer{Heard: true, Certified: certifiedHere, Stance: version.Stance{Switch: c.told}}
		}
		v.must(v.learn())
		v.restart()
		if got, want := v.Stance().Switch, map[bool]version.Switch{true: c.told, false: c.known}[c.taken]; got != want {
			t.Errorf("%s: the member holds %+v", name, got)
		}
	}
}

// The fewest that sign a block are q − f, and colluders may side with all who missed it.
func TestTheFewestThatDecideASwitchTeachItEvenIfTwoForget(t *testing.T) {
	v := newView(t, first)
	for i := range q - f - 2 {
		v.peers[i].Switch = second
	}
	v.must(v.learn())
	if v.Stance().Switch != second {
		t.Error("the member did not learn of the switch")
	}
}

func TestTooFewThatRememberASwitchHelpToDecideItAgain(t *testing.T) {
	v := newView(t, second)
	for i := range f {
		v.peers[i].Switch = first
	}
	v.expectAssent("when f deny the switch", 0)
	v.peers[f].Switch = first
	v.expectAssent("when more do", newer)
}

func TestAMemberThatIsBehindSaysSoAndSendsWhatItCan(t *testing.T) {
	v := newView(t, version.Switch{Protocol: version.Newest + 1, From: 7})
	v.restart()
	if strings.Count(v.log.String(), "it needs a newer release") != 2 || v.Protocol(7) != newer {
		t.Errorf("it sends protocol %d, and has logged:\n%s", v.Protocol(7), &v.log)
	}
	v.must(os.WriteFile(v.Path, []byte("damaged bytes"), 0o600))
	v.restart()
	if v.Stance().Switch != (version.Switch{}) {
		t.Error("a damaged file was believed")
	}
}

func TestAChainOfAReleaseWithoutSwitchesVotesOnNone(t *testing.T) {
	v := newView(t, version.Switch{})
	v.Restarted = true
	v.expectAssent("while nobody knows of a switch", 0)
	if got := v.Protocol(certifiedHere + 1); got != newer {
		t.Errorf("it sends protocol %d", got)
	}
	v.peers[0].Switch = second
	v.expectAssent("when it has only forgotten one", newer)
}
