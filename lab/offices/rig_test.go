//go:build linux

package offices

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var (
	bin      = flag.String("bin", "", "the `PROGRAM` to test; without it the test is skipped")
	released = flag.String("released", "", "a `TREE` of an earlier release, with bin/tallyglass and js built, to upgrade from")
)

// patience bounds each wait for something that must happen. Only a failure uses it up.
const patience = 90 * time.Second

func must[T any](v T, err error) T { return chaintest.Must(v, err) }

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s", patience, what)
		}
	}
}

// A gate is one office's way to a mirror. While it is shut, that mirror is dead to the office.
type gate struct {
	url string

	mu   sync.Mutex
	life context.Context
	end  context.CancelFunc
}

func newGate(t *testing.T, mirror string) *gate {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	g := &gate{url: "http://" + l.Addr().String()}
	g.open()
	t.Cleanup(func() { l.Close(); g.shut() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go g.pass(near, strings.TrimPrefix(mirror, "http://"))
		}
	}()
	return g
}

func (g *gate) open() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.life, g.end = context.WithCancel(context.Background())
}

func (g *gate) shut() { g.end() }

func (g *gate) pass(near net.Conn, mirror string) {
	defer near.Close()
	g.mu.Lock()
	life := g.life
	g.mu.Unlock()
	far, err := new(net.Dialer).DialContext(life, "tcp", mirror)
	if err != nil {
		return
	}
	defer context.AfterFunc(life, func() { far.Close() })()
	go func() { io.Copy(far, near); far.Close() }()
	io.Copy(near, far)
}

type language string

const golang, node language = "go", "node"

func (l language) other() language { return map[language]language{golang: node, node: golang}[l] }

// A process is one office.
type process struct {
	*exec.Cmd
	address string
	ended   chan struct{}
	said    bytes.Buffer // to be read once it has ended
}

var hosts atomic.Uint32

// spareAddress is on a loopback host of its own, so that nothing else takes the port meanwhile.
func spareAddress() string {
	n := hosts.Add(1)
	l := must(net.Listen("tcp", fmt.Sprintf("127.1.%d.%d:0", n/250, 1+n%250)))
	defer l.Close()
	return l.Addr().String()
}

// launch returns once the office answers, or has ended. The tree is that of another release, or empty.
func (s *shop) launch(l language, tree string) *process {
	p, program, js := &process{address: spareAddress(), ended: make(chan struct{})}, *bin, "../../js"
	if tree != "" {
		program, js = filepath.Join(tree, "bin/tallyglass"), filepath.Join(tree, "js")
	}
	if l == node {
		p.Cmd = exec.Command("node", append([]string{"--input-type=module", "-", p.address, s.dir, s.chain}, s.urls...)...)
		p.Dir, p.Stdin = js, bytes.NewReader(must(os.ReadFile("../../js/test/offices/server.js")))
	} else {
		p.Cmd = exec.Command(program, "relay", "--chain", s.chain, "--http", spareAddress(), "--calls", p.address, "--office", s.dir)
		for _, url := range s.urls {
			p.Args = append(p.Args, "--url", url)
		}
	}
	p.Stdout, p.Stderr, p.SysProcAttr = &p.said, &p.said, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // the kernel kills a child when the thread that forked it ends
		defer runtime.UnlockOSThread()
		started <- p.Start()
		p.Wait()
		close(p.ended)
	}()
	must(0, <-started)
	s.Cleanup(func() {
		if p.end(syscall.SIGKILL); s.Failed() {
			s.Logf("an office in %s said:\n%s", l, p.said.Bytes()[max(0, p.said.Len()-1000):])
		}
	})
	await(s.T, "an office to open", func() bool {
		status, _ := p.call("/ticket/prove", `{"code": "none"}`)
		return status != 0 || p.hasEnded()
	})
	return p
}

func (p *process) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

func (p *process) end(signal syscall.Signal) {
	p.Process.Signal(signal)
	<-p.ended
}

var web = &http.Client{Timeout: patience, Transport: &http.Transport{MaxIdleConnsPerHost: 16}}

// call gives the status 0 if no whole answer came.
func (p *process) call(path, request string) (status int, answer []byte) {
	r, err := web.Post("http://"+p.address+path, "application/json", strings.NewReader(request))
	if err == nil {
		defer r.Body.Close()
		answer, err = io.ReadAll(r.Body)
	}
	if err != nil {
		return 0, []byte(err.Error())
	}
	return r.StatusCode, answer
}
