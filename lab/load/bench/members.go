package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// silentRounds is for how long members are silent before they restart.
const silentRounds = 5

// silenceMembers has as many members stand still as may be faulty, with their links up. They then restart together.
func (b *bench) silenceMembers(s *step) {
	var victims []*devnet.Process
	s.victims, s.struck = nil, silentRounds
	s.aim = func(ctx context.Context) {
		victims = b.chosenFirst(ctx, b.up, min(time.Second, b.chain.Period()/3))[:max(0, spec.Faults(b.Members)-b.Down)]
	}
	s.strike = func(context.Context) error { return signal(victims, syscall.SIGSTOP) }
	s.mend = func() error { return errors.Join(kill(victims), b.start(victims)) }
}

// restartMembers has every member crash, and start again a few rounds later.
func (b *bench) restartMembers(s *step) {
	s.victims, s.outage = b.up, true
	s.strike = func(context.Context) error { return kill(s.victims) }
}

// kill ends processes at one moment, and waits until they have gone.
func kill(processes []*devnet.Process) error {
	err := signal(processes, syscall.SIGKILL)
	for _, p := range processes {
		p.Kill()
	}
	return err
}

// chosenFirst returns some members, with those first that some mirror has chosen as its upstreams.
func (b *bench) chosenFirst(ctx context.Context, members []*devnet.Process, within time.Duration) []*devnet.Process {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	pages := make([][]byte, len(b.net.Mirrors))
	var asking sync.WaitGroup
	for i, p := range b.net.Mirrors {
		asking.Go(func() { pages[i] = metricsPage(ctx, p) })
	}
	asking.Wait()
	metrics := string(slices.Concat(pages...))
	var chosen, others []*devnet.Process
	for _, p := range members {
		if strings.Contains(metrics, `tallyglass_upstream_chosen{upstream="`+p.ReservedURL()+`"}`) {
			chosen = append(chosen, p)
		} else {
			others = append(others, p)
		}
	}
	fmt.Fprintf(b.Progress, "the mirrors have chosen %d members, which are struck first\n", len(chosen))
	return slices.Concat(chosen, others)
}

// metricsPage returns nil for a server that is down. It asks until ctx ends, since a server takes few questions at once.
func metricsPage(ctx context.Context, p *devnet.Process) []byte {
	for {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, p.MetricsURL, nil) // the devnet made the URL
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return nil
		}
		page, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err == nil && response.StatusCode == http.StatusOK {
			return page
		}
		delay.Sleep(ctx, 10*time.Millisecond)
	}
}
