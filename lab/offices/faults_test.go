//go:build linux

package offices

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/ticket"
)

const (
	// block is so short that a fault can outlast a batch's window.
	block = 400 * time.Millisecond
	// silence is the guide's bound on how long an office sells when no mirror answers, with the round that was current.
	silence = 15*time.Second + 3*block
)

var faults = []struct {
	name     string
	onVolume bool
	strike   func(*shop)
}{ // longest first
	{"half of the mirrors dead", false, halfDead},
	{"claims lost", false, claimsLost},
	{"all mirrors dead", false, allDead},
	{"pause", false, pause},
	{"copy opened beside it", false, copyBeside},
	{"take-over beside it", false, takeOverBeside},
	{"lock of an old release", false, oldLock},
	{"full disk", true, fullDisk},
	{"failed writes", false, failedWrites},
	{"restored backup", false, restoredBackup},
	{"backup restored over the folder", false, restoredInPlace},
	{"damaged files", false, damagedFiles},
	{"power cuts", true, powerCuts},
	{"kills", false, kills},
	{"upgrade", false, upgrade},
}

func TestEveryTicketGetsItsReceipt(t *testing.T) {
	if *bin == "" {
		t.Skip("it takes three minutes, and needs -bin")
	}
	config := devnet.Config{Dir: t.TempDir(), Binary: *bin, Members: 4, Mirrors: 2}
	config.Period, config.RoundsPerEpoch, config.EpochsPerBlock, config.Lookahead = block, 1, 1, 4*time.Second
	net := must(devnet.Open(config))
	defer net.Close()
	must(0, net.StartAll())
	var c *client.Client
	await(t, "the first round", func() bool {
		var err error
		c, err = client.Dial(t.Context(), beacon.Hash(net.Chain.Hash()), []string{net.Mirrors[0].URL, net.Mirrors[1].URL})
		if err == nil {
			_, err = c.Latest(t.Context())
		}
		return err == nil
	})
	var shops errgroup.Group
	shops.SetLimit(6)
	for _, fault := range faults {
		for _, first := range []language{golang, node} {
			shops.Go(func() error {
				t.Run(fault.name+"/"+string(first), func(t *testing.T) {
					s := &shop{T: t, chain: net.Chain.Hash().String(), client: c, checker: ticket.NewChecker(c),
						refusals: map[string]int{}, results: map[draw.Code]*draw.Result{}}
					for _, mirror := range net.Mirrors {
						g := newGate(t, mirror.URL)
						s.gates, s.urls = append(s.gates, g), append(s.urls, g.url)
					}
					s.makeFolder(fault.onVolume)
					s.open(first, "")
					s.play(fault.strike)
				})
				return nil
			})
		}
	}
	shops.Wait()
}

// halfDead leaves every stamp unconfirmed for longer than a batch's window. Sales go on, since claims get through.
func halfDead(s *shop) {
	s.gates[0].shut()
	s.handOver(syscall.SIGTERM) // a client that stays on time needs no confirmations
	s.sell(100)
	sales := s.sold()
	must(s.client.Wait(s.Context(), s.client.Chain().EarliestRound(sales[len(sales)-1].code.ID())+registry.Window+10))
	s.sell(20)
	s.gates[0].open()
}

func allDead(s *shop) {
	for _, g := range s.gates {
		g.shut()
	}
	died := time.Now()
	s.awaitRefusal("503", "its mirrors")
	time.Sleep(time.Until(died.Add(silence + 2*time.Second)))
	for _, sale := range s.sold() {
		if sale.asked.Sub(died) > silence {
			s.Fatalf("a ticket was sold %v after the last mirror had died", sale.asked.Sub(died))
		}
	}
	for _, g := range s.gates {
		g.open()
	}
}

// claimsLost has a mirror that gives rounds, and says that it takes claims, but drops them.
func claimsLost(s *shop) {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(s.urls[0])))
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	sink := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("claim") {
			proxy.ServeHTTP(w, r)
		}
	}))
	s.Cleanup(sink.Close)
	urls := s.urls
	s.handOver(syscall.SIGTERM, func() { s.urls = []string{sink.URL} })
	s.awaitRefusal("503", "has not reached a block")
	s.handOver(syscall.SIGKILL, func() { s.urls = urls })
}

func pause(s *shop) {
	paused := s.office.Load().Process
	must(0, paused.Signal(syscall.SIGSTOP))
	time.Sleep(11 * time.Second)
	for _, l := range []language{golang, node} {
		if rival := s.launch(l, ""); !rival.hasEnded() || !strings.Contains(rival.said.String(), "another office is using") {
			s.Fatalf("a second office, in %s, was not told that the folder is in use", l)
		}
	}
	must(0, paused.Signal(syscall.SIGCONT))
}

// oldLock leaves what a Node office of an earlier release left when it was killed.
func oldLock(s *shop) {
	lock := filepath.Join(s.dir, "batches/lock")
	s.handOver(syscall.SIGKILL, func() {
		must(0, os.RemoveAll(lock))
		must(0, os.Mkdir(lock, 0o700))
		must(0, os.Chtimes(lock, time.Time{}, time.Now().Add(-7*time.Second)))
	})
}

// fullDisk asks for the receipts while the disk is still full.
func fullDisk(s *shop) {
	must(0, s.volume.Fill())
	s.awaitRefusal("500", "no space left")
	s.collect(s.sold())
	s.handOver(syscall.SIGKILL)
	s.collect(s.sold())
	must(0, s.volume.Free())
}

// failedWrites lets no file grow past four draws, so that writes fail in the middle of a batch and of a line.
func failedWrites(s *shop) {
	must(0, unix.Prlimit(s.office.Load().Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 800, Max: 800}, nil))
	s.awaitRefusal("500", "file too large")
}

func (s *shop) files(dir string) []string {
	return must(filepath.Glob(filepath.Join(s.dir, "batches", dir, "*.jsonl")))
}

// restoredBackup copies the folder again and again, and deletes nothing, until the backup has a batch twice.
func restoredBackup(s *shop) {
	backup := s.TempDir()
	update := func() { exec.Command("cp", "-r", s.dir+"/.", backup).Run() } // a file may move meanwhile
	await(s.T, "a short copy of a batch beside the whole one", func() bool {
		update()
		for _, path := range must(filepath.Glob(backup + "/batches/waiting/*")) {
			short := must(os.ReadFile(path))
			whole, _ := os.ReadFile(filepath.Join(backup, "batches/done", filepath.Base(path)))
			if bytes.Count(short, []byte("\n")) > 1 && len(short) < len(whole) {
				return true
			}
		}
		for _, path := range s.files("waiting") { // or the next copy would make it whole
			await(s.T, "a stamp", func() bool { _, err := os.Stat(path); return err != nil })
		}
		return false
	})
	s.handOver(syscall.SIGKILL, update, func() { s.dir = backup }, func() { s.command("take-over", backup) })
	s.collect(s.sold()[:20])
}

func (s *shop) command(words ...string) {
	s.Helper()
	if said, err := exec.Command(*bin, append([]string{"ticket"}, words...)...).CombinedOutput(); err != nil {
		s.Fatalf("ticket %s: %v: %s", words[0], err, said)
	}
}

// shortCopy leaves the office paused, with a batch that has sold more than its copy has, and is not registered.
func (s *shop) shortCopy() (copied string) {
	office := s.office.Load().Process
	await(s.T, "a batch that has grown since its copy", func() bool {
		must(0, office.Signal(syscall.SIGSTOP))
		for _, path := range s.files("waiting") {
			short, _ := os.ReadFile(filepath.Join(copied, "batches/waiting", filepath.Base(path)))
			had := bytes.Count(short, []byte("\n")) - 1
			if sale, ok := s.saleAt(path, had); ok && had > 0 && !s.isRegistered(sale.code.ID()) {
				return true
			}
		}
		copied = s.TempDir()
		exec.Command("cp", "-a", s.dir+"/.", copied).Run() // a file may move before the office has stopped
		must(0, office.Signal(syscall.SIGCONT))
		time.Sleep(block / 2)
		return false
	})
	return copied
}

// isRegistered waits until a claim that was on its way would have its stamp.
func (s *shop) isRegistered(id beacon.DrawID) bool {
	time.Sleep(5 * block)
	return must(s.client.Stamp(s.Context(), id)).Final
}

// rival starts an office in another folder.
func (s *shop) rival(l language, dir string) *process {
	defer func(own string) { s.dir = own }(s.dir)
	s.dir = dir
	return s.launch(l, "")
}

// copyBeside keeps the original paused for longer than any office would wait for it.
func copyBeside(s *shop) {
	s.collect(s.sold()[:1]) // so that the copy has a batch that is registered
	copied := s.shortCopy()
	s.command("check", "--chain", s.chain, "--url", s.urls[0], "--url", s.urls[1], copied)
	for _, l := range []language{s.language, s.language.other()} {
		rival := s.rival(l, copied)
		if status, answer := rival.call("/ticket/submit", plan); status != 503 || !bytes.Contains(answer, []byte("take-over")) {
			s.Errorf("a copy in %s answers a sale with %d %s", l, status, answer)
		}
		if status, answer := rival.call("/ticket/result", fmt.Sprintf(`{"code": "%v"}`, s.sold()[0].code)); status != 200 {
			s.Errorf("a copy in %s gives no receipt: %d %s", l, status, answer)
		}
		time.Sleep(silence)
		rival.end(syscall.SIGTERM)
	}
	s.wake()
}

func (s *shop) wake() {
	if office := s.office.Load(); office.Process.Signal(syscall.SIGCONT) != nil {
		<-office.ended
		s.Fatalf("the paused office has ended: %v", office.ProcessState)
	}
}

// takeOverBeside lets the rival have a start of some blocks, as if the original's batch were still open.
func takeOverBeside(s *shop) {
	copied := s.shortCopy()
	s.command("take-over", copied)
	if status, answer := s.rival(s.language, copied).call("/ticket/submit", plan); status != 200 {
		s.Errorf("a copy that has taken over answers a sale with %d %s", status, answer)
	}
	time.Sleep(5 * block)
	s.wake()
}

// restoredInPlace puts an old copy over the folder of an office that was killed while a batch in that copy still sold.
func restoredInPlace(s *shop) {
	backup, office := s.TempDir(), s.office.Load().Process
	await(s.T, "a batch that has grown since its copy", func() bool {
		must(0, office.Signal(syscall.SIGSTOP))
		for _, path := range s.files("waiting") {
			short, _ := os.ReadFile(filepath.Join(backup, "batches/waiting", filepath.Base(path)))
			whole, _ := os.ReadFile(path)
			had := bytes.Count(short, []byte("\n")) - 1
			if _, isSold := s.saleAt(path, had); had > 0 && len(short) < len(whole) && isSold {
				return true
			}
		}
		exec.Command("cp", "-rn", s.dir+"/.", backup).Run() // a file may move before the office has stopped
		must(0, office.Signal(syscall.SIGCONT))
		return false
	})
	s.handOver(syscall.SIGKILL, func() { must(0, exec.Command("cp", "-r", backup+"/.", s.dir).Run()) })
}

// saleAt reports whether a buyer has the ticket at some position of a batch's file.
func (s *shop) saleAt(path string, position int) (sale, bool) {
	for _, sale := range s.sold() {
		if id := sale.code.ID(); sale.code.Part() == position && strings.Contains(path, hex.EncodeToString(id[4:])) {
			return sale, true
		}
	}
	return sale{}, false
}

// damagedFiles adds what a power cut may leave after the last sync, and a file of which nothing can be read.
func damagedFiles(s *shop) {
	s.handOver(syscall.SIGKILL, func() {
		for _, path := range s.files("waiting") {
			must(0, os.WriteFile(path, append(must(os.ReadFile(path)), "\x00\x00\x00\x00\"check\":7}\n"...), 0o600))
		}
		name := "batches/waiting/20300131-1904-" + strings.Repeat("0", 40) + ".jsonl"
		must(0, os.WriteFile(filepath.Join(s.dir, name), []byte("no\nbatch\n"), 0o600))
	})
}

func powerCuts(s *shop) {
	for range 3 {
		must(0, s.volume.Fail())
		s.handOver(syscall.SIGKILL, func() { must(0, s.volume.Remount()) })
		s.sell(10)
	}
}

func kills(s *shop) {
	for count := range 4 {
		s.handOver(syscall.SIGKILL)
		s.sell(1 + 4*count)
	}
}

func upgrade(s *shop) {
	if *released == "" {
		s.Skip("it needs -released")
	}
	s.office.Load().end(syscall.SIGTERM)
	must(0, os.Remove(filepath.Join(s.dir, "batches/lock")))
	s.open(s.language, *released)
	s.sell(100)
	s.handOver(syscall.SIGKILL)
}
