//go:build linux

package offices

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/lab/chaos/volume"
	"tallyglass.example/tallyglass/ticket"
)

// A shop is one folder, the office that has it now, and the record of its buyers.
type shop struct {
	*testing.T
	chain, dir string
	language   language
	gates      []*gate
	urls       []string
	volume     *volume.Volume
	client     *client.Client // the buyers' own, which no fault reaches
	checker    *ticket.Checker
	office     atomic.Pointer[process]

	mu       sync.Mutex
	sales    []sale
	refusals map[string]int
	results  map[draw.Code]*draw.Result
}

type sale struct {
	asked time.Time
	code  draw.Code
}

func (s *shop) makeFolder(onVolume bool) {
	s.dir = filepath.Join(s.TempDir(), "disk")
	if err := volume.Unsupported(); onVolume && err != nil {
		s.Skip(err)
	} else if onVolume {
		s.volume = must(volume.New(s.dir, 32<<20))
		s.Cleanup(func() { s.volume.Close() })
	}
	must(0, os.MkdirAll(s.dir, 0o700))
	must(0, durable.Create(filepath.Join(s.dir, "organiser.key"), draw.NewOrganiser().File(), 0o600))
}

func (s *shop) open(l language, tree string) {
	p := s.launch(l, tree)
	if p.hasEnded() {
		s.Fatalf("an office in %s cannot open the folder", l)
	}
	s.language = l
	s.office.Store(p)
}

// handOver ends the office, does something to the folder, and opens that in the other language.
func (s *shop) handOver(signal syscall.Signal, meanwhile ...func()) {
	s.office.Load().end(signal)
	for _, do := range meanwhile {
		do()
	}
	s.open(s.language.other(), "")
}

const plan = `{"title": "Zoë's dice", "method": "integers", "count": 9, "range": {"min": 1, "max": 6}}`

// buy asks for tickets until ctx ends.
func (s *shop) buy(ctx context.Context) {
	for delay.Sleep(ctx, 150*time.Millisecond) {
		asked := time.Now()
		status, answer := s.office.Load().call("/ticket/submit", plan)
		s.mu.Lock()
		if status == http.StatusOK {
			s.sales = append(s.sales, sale{asked, must(draw.ParseTicket(answer)).Code})
		} else if status != 0 {
			s.refusals[fmt.Sprintf("%d %s", status, answer)]++
		}
		s.mu.Unlock()
	}
}

func (s *shop) sold() []sale {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.sales)
}

// sell waits until the office has sold some more, so that none passes by refusing all.
func (s *shop) sell(count int) {
	s.Helper()
	count += len(s.sold())
	await(s.T, "sales", func() bool { return len(s.sold()) >= count })
}

func (s *shop) awaitRefusal(status, words string) {
	s.Helper()
	await(s.T, "a refusal that says "+words, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		for refusal := range s.refusals {
			if strings.HasPrefix(refusal, status) && strings.Contains(refusal, words) {
				return true
			}
		}
		return false
	})
}

// collect gets a receipt for each sale, and has the buyers' checker judge it.
func (s *shop) collect(sales []sale) {
	s.Helper()
	group, ctx := errgroup.WithContext(s.Context())
	group.SetLimit(8)
	for _, sale := range sales {
		if ctx.Err() == nil {
			group.Go(func() error { return s.judge(ctx, sale.code) })
		}
	}
	if err := group.Wait(); err != nil {
		s.Fatal(err)
	}
}

func (s *shop) judge(ctx context.Context, code draw.Code) error {
	status, answer := s.office.Load().call("/ticket/result", fmt.Sprintf(`{"code": "%v"}`, code))
	if status != http.StatusOK {
		return fmt.Errorf("%v has no receipt from %s: %d %s", code, s.language, status, answer)
	}
	a, err := s.checker.Wait(ctx, draw.Query{Code: code, Ticket: must(draw.ParseTicket(answer))})
	if err != nil || a.Status != draw.Drawn {
		return fmt.Errorf("the receipt of %v from %s: %+v, %v", code, s.language, a, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if before := s.results[code]; before != nil && !reflect.DeepEqual(before, a.Result) {
		return fmt.Errorf("%v has two results", code)
	}
	s.results[code] = a.Result
	return nil
}

// play strikes a shop while it sells. Both languages must then give every receipt, one from the folder alone.
func (s *shop) play(strike func(*shop)) {
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	s.Cleanup(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for refusal := range s.refusals {
			if s.Failed() {
				s.Log("a buyer was told", refusal)
			}
		}
	})
	var buyers sync.WaitGroup
	for range 3 {
		buyers.Go(func() { s.buy(ctx) })
	}
	s.sell(20)
	strike(s)
	s.sell(20)
	stop()
	buyers.Wait()
	s.collect(s.sales)
	s.handOver(syscall.SIGTERM)
	s.collect(s.sales)
	if len(s.results) != len(s.sales) {
		s.Errorf("%d sales have %d codes", len(s.sales), len(s.results))
	}
	s.Logf("%d tickets have their receipts", len(s.sales))
}
