package mirror_test

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A startLog notes how a mirror's start has ended.
type startLog struct{ waited, started atomic.Bool }

func (l *startLog) Write(line []byte) (int, error) {
	l.waited.CompareAndSwap(false, strings.Contains(string(line), "waiting for a file"))
	l.started.CompareAndSwap(false, strings.Contains(string(line), "mirror started"))
	return len(line), nil
}

// The files are found by looking, so that a new kind of file is held to the rule too. No upstream is there to help.
func TestNoFileThatCannotBeReadIsReplacedOrTakenForAbsent(t *testing.T) {
	t.Parallel()
	saved := t.TempDir()
	var tip []byte
	var clock time.Time
	bubble.Test(t, func(t *testing.T) {
		node := apitest.Start(t)
		node.Open(6)
		node.Seal(4)
		filling := start(t, config(saved, node.Now, node.URL))
		filling.matches(1)
		filling.matches(6)
		filling.awaitStatus(tipPath, http.StatusOK)
		filling.complete()
		tip, clock = filling.awaitStatus(tipPath, http.StatusOK).Body, node.Now()
		filling.stop()
	})
	now := func() time.Time { return clock }
	chaintest.Must(0, os.WriteFile(saved+"/unheard.json", []byte("{}"), 0o600))
	chaintest.EachPart(saved, []string{"."}, func(paths ...string) {
		t.Run(strings.Join(paths, "+"), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				dir, log := t.TempDir(), new(startLog)
				chaintest.Must(0, os.CopyFS(dir, os.DirFS(saved)))
				var heals []func()
				for _, path := range paths {
					heals = append(heals, chaintest.MakeUnopenable(filepath.Join(dir, path)))
				}
				c := config(dir, now, "http://127.0.0.1:1")
				c.Log = slog.New(slog.NewTextHandler(log, nil))
				m := start(t, c)
				apitest.Eventually(t, "it starts or waits", func() bool { return log.waited.Load() || log.started.Load() })
				isNeeded := !strings.HasPrefix(paths[0], "store/") || (len(paths) > 1 && strings.HasPrefix(paths[0], "store/tip."))
				if log.waited.Load() != isNeeded {
					t.Errorf("whether it waits is %v", !isNeeded)
				}
				if !isNeeded {
					m.stop()
				}
				for i, heal := range heals {
					heal()
					if _, err := os.Stat(filepath.Join(dir, paths[i]+".hidden")); err == nil {
						t.Errorf("%s was replaced", paths[i])
					}
				}
				if !isNeeded {
					m = start(t, config(dir, now, "http://127.0.0.1:1"))
				}
				m.matches(1)
				m.matches(6)
				if string(m.awaitStatus(tipPath, http.StatusOK).Body) != string(tip) {
					t.Error("it has lost blocks")
				}
			})
		})
	})
}
