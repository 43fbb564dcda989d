//go:build linux

package offices

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"syscall"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/ticket"
)

// Buyers repeat each order until it has a ticket, while the folder passes between Go and Node by kills and power cuts.
// Every other order is postmarked.
func TestEveryOrderGetsOneTicket(t *testing.T) {
	if *bin == "" {
		t.Skip("it takes a minute, and needs -bin")
	}
	config := devnet.Config{Dir: t.TempDir(), Binary: *bin, Members: 4, Mirrors: 1}
	config.Period = 2 * time.Second
	net := must(devnet.Open(config))
	defer net.Close()
	must(0, net.StartAll())
	s := &shop{T: t, chain: net.Chain.Hash().String(), urls: []string{net.Mirrors[0].URL}}
	await(t, "the first round", func() (isUp bool) {
		c, err := client.Dial(t.Context(), beacon.Hash(net.Chain.Hash()), s.urls)
		if err == nil {
			_, err = c.Latest(t.Context())
		}
		s.client = c
		return err == nil
	})
	s.makeFolder(true)
	s.open(golang, "")

	var tickets sync.Map
	var buyers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	buyers.Go(func() {
		for i := 0; delay.Sleep(ctx, 50*time.Millisecond); i++ {
			buyers.Go(func() { tickets.Store(fmt.Sprint("order-", i), s.order(i)) })
		}
	})
	for run := range 8 {
		time.Sleep(2*time.Second + time.Duration(run)*170*time.Millisecond)
		if run%4 < 2 {
			must(0, s.volume.Fail())
			s.handOver(syscall.SIGKILL, func() { must(0, s.volume.Remount()) })
		} else {
			s.handOver(syscall.SIGKILL)
		}
	}
	stop()
	buyers.Wait()
	for range 2 {
		s.handOver(syscall.SIGKILL)
		for id, first := range tickets.Range {
			var i int
			must(fmt.Sscanf(id.(string), "order-%d", &i))
			if again := s.order(i); !reflect.DeepEqual(again, first) {
				t.Fatalf("%s got %+v, and from %s %+v", id, first, s.language, again)
			}
		}
	}
	s.judgeFolder(&tickets)
}

// order repeats one until it has a ticket.
func (s *shop) order(i int) *draw.Ticket {
	request := fmt.Sprintf(`{"order": "order-%d", "postmarked": %t, %s`, i, i%2 == 0, plan[1:])
	var answer []byte
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		var status int
		status, answer = s.office.Load().call("/ticket/submit", request)
		if status == http.StatusOK {
			return must(draw.ParseTicket(answer))
		}
	}
	s.Errorf("order %d has no ticket: %s", i, answer)
	return nil
}

// judgeFolder sees that the folder lists just these tickets, that the postmarked ones are drawn, and that it has no gap.
func (s *shop) judgeFolder(tickets *sync.Map) {
	dir, checker, count := filepath.Join(s.dir, "batches"), ticket.NewChecker(s.client), 0
	organiser := must(draw.ParseOrganiser(must(os.ReadFile(filepath.Join(s.dir, "organiser.key")))))
	for sale, err := range ticket.Sold(s.client.Chain(), organiser, dir, time.Time{}, nil) {
		had, _ := tickets.LoadAndDelete(must(sale, err).Order)
		if had == nil || had.(*draw.Ticket).Code != sale.Ticket.Code {
			s.Errorf("%s is listed with %v, which its buyer did not get", sale.Order, sale.Ticket.Code)
		} else if q := (draw.Query{Code: sale.Ticket.Code, Ticket: had.(*draw.Ticket)}); q.Code.Postmarked() {
			must(checker.Wait(s.Context(), q))
		}
		count++
	}
	for id := range tickets.Range {
		s.Errorf("%s is not listed", id)
	}
	n := must(ticket.Audit(s.Context(), s.client, dir, 0))
	if len(n.Gaps)+len(n.Twice)+len(n.Faults) > 0 || n.Sold != uint64(count+1)/2 {
		s.Errorf("%+v", n)
	}
	s.Logf("%d orders have one ticket each, and the unsold numbers are %v", count, n.Unsold)
}
