package chaos

import (
	_ "embed"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
)

//go:embed stored.sh
var usersScript string

const (
	upgradeTurns = 8 // members upgrade one by one, unless they are more
	stopPatience = 10 * time.Second
)

// The schedule is owed throughout. In the end every server must give every round that anybody saw, as in each scenario.
var fromRelease = Scenario{
	Name: "from-release", Mirrors: 3,
	Summary: "the mirrors and then the members of --release upgrade in turn, and all that it stored must open",
	Setup: func(r *Run) {
		if r.config.Release == "" {
			r.result.Skipped = "it needs --release, which lab/scripts/upgrade.sh gives"
			runtime.Goexit()
		} else if r.config.TapAll || !r.config.Network.Plain() {
			r.Fatalf("members of the laboratory would run in place of the release; give --uplink none, and shape nothing")
		}
		var old, current error // the users work in a folder of their own
		r.config.Release, old = filepath.Abs(r.config.Release)
		r.config.Binary, current = filepath.Abs(r.config.Binary)
		r.must(errors.Join(old, current))
		listOffices(r)
		r.unwitnessed = true
		for _, p := range r.Net.All() {
			p.Argv[0] = r.config.Release
		}
	},
	Play: func(r *Run) {
		r.ExpectRegistering(0)
		r.playUsers("store")
		r.excusePlans()
		for _, p := range r.Net.Mirrors {
			r.AnyMoment()
			r.replace(p)
			r.await("the newest round at "+p.Name, time.Now().Add(RejoinPaused), r.servesAnother(p))
		}
		turns := min(r.Members, upgradeTurns)
		for turn := range turns {
			m := r.All().Part(turn, turns)
			r.AnyMoment()
			for _, i := range m {
				if _, has := r.metrics(i, newestRound)[roundsUnmasked]; has {
					r.Fatalf("--release has the head start already")
				}
				r.replace(r.Net.Members[i])
				r.states[i].restarted = true
			}
			r.ExpectServing(m, RejoinPaused)
			r.ExpectVoting(m)
		}
		r.ExpectHeadStart(r.All())
		r.expectPostmarks("after the upgrade", func() {})
		r.ExpectRegistering(0)
		r.playUsers("check")
	},
}

// servesAnother returns a test of whether a server has given a round that is not yet due.
func (r *Run) servesAnother(p *devnet.Process) func() bool {
	now := r.RoundAt(time.Now())
	return func() bool { return r.history.NewestAt(p.Name) > now }
}

// replace stops a server as its operator would, and starts the new program. In between it
// copies the data folder, since peers would soon mend whatever the new program could not read.
func (r *Run) replace(p *devnet.Process) {
	served := r.history.NewestAt(p.Name)
	r.must(p.Run().Signal(syscall.SIGTERM))
	select {
	case <-p.Run().Done:
	case <-time.After(stopPatience):
		r.Fatalf("%s has not stopped in %v", p.Name, stopPatience)
	}
	r.must(os.CopyFS(filepath.Join(r.Net.Dir, "left", fmt.Sprint(p.Name, "@", served)), os.DirFS(p.Dir)))
	if p.Keys != "" {
		if held, err := signstate.Load(keyfolder.RecordPath(p.Keys)); err != nil || held.Last.Height == 0 {
			r.Fatalf("the signing record of %s has lost its vote: %v", p.Name, err)
		}
	}
	p.Argv[0] = r.config.Binary
	r.must(r.Net.Start(p))
	r.Logf("upgrade %s", p.Name)
}

// playUsers runs a function of stored.sh, while the servers are watched.
func (r *Run) playUsers(step string) {
	dir, path := filepath.Join(r.Net.Dir, "users"), filepath.Join(r.Net.Dir, "logs", "users-"+step+".log")
	log, err := os.Create(path)
	r.must(errors.Join(err, os.MkdirAll(dir, 0o700)))
	defer log.Close()
	free, err := net.Listen("tcp", "127.0.0.2:0") // where no outgoing connection takes the port meanwhile
	r.must(err)
	r.must(free.Close())

	_, firstTile := r.Net.Chain.RoundsOf(spec.Index{})
	script := exec.Command("bash", "-c", usersScript, "stored.sh", step)
	script.Dir, script.Stdout, script.Stderr, script.SysProcAttr = dir, log, log, &syscall.SysProcAttr{Setpgid: true}
	script.Env = append(os.Environ(), "OLD="+r.config.Release, "NEW="+r.config.Binary, "NET="+r.Net.Dir, "XDG_CACHE_HOME="+dir,
		"CHAIN="+r.Net.Chain.Hash().String(), "URLS="+strings.Join(serverURLs(r.Net.Mirrors), ","), "CALLS="+free.Addr().String(),
		fmt.Sprint("EXPORTABLE=", firstTile+r.Net.Chain.RoundsThrough(1)+1))
	r.must(script.Start())
	defer func() { _ = syscall.Kill(-script.Process.Pid, syscall.SIGKILL) }() // whatever a failure has left running
	ended, began := make(chan error, 1), time.Now()
	go func() { ended <- script.Wait() }()
	r.await("the end of the users' "+step, began.Add(4*r.Lookahead()+15*time.Minute), func() bool { return len(ended) > 0 })
	if err := <-ended; err != nil {
		r.Fatalf("the users' %s failed (%v): see %s", step, err, path)
	}
	r.Notef("the users' %s passed in %v, by round %d", step, time.Since(began).Round(time.Second), r.history.Newest())
}
