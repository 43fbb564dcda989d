package upstream_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/upstream"
)

func named(count int) (servers []*upstream.Server) {
	for i := range count {
		servers = append(servers, &upstream.Server{URL: fmt.Sprint(i)})
	}
	return servers
}

func TestManySilentServersCostLittleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, winner, err := upstream.First(t.Context(), named(40), 0, time.Second, func(ctx context.Context, s *upstream.Server) (int, error) {
			if s.URL != "39" {
				<-ctx.Done()
			}
			return 0, ctx.Err()
		}, nil)
		if err != nil || winner != 39 || time.Since(began) > 6*time.Second {
			t.Errorf("server %d won after %v: %v", winner, time.Since(began), err)
		}
	})
}

func TestALongCheckAsksNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		_, winner, err := upstream.First(t.Context(), named(5), 4, time.Second,
			func(context.Context, *upstream.Server) (int64, error) { return asked.Add(1), nil },
			func(_ *upstream.Server, answer int64) error {
				time.Sleep(time.Minute)
				if answer == 1 {
					return errors.New("a lie")
				}
				return nil
			})
		if err != nil || winner != 0 || asked.Load() != 2 {
			t.Errorf("server %d won, after %d were asked: %v", winner, asked.Load(), err)
		}
	})
}
