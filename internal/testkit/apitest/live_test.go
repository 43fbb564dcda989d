package apitest

import (
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestALiveServerNeedsNoDisk(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	url, stop := Live(chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 1}), 3)
	defer stop()
	if answer := Get(url + "/v1/rounds/3"); answer.Status != http.StatusOK {
		t.Errorf("%d: %s", answer.Status, answer.Body)
	}
}

func TestALiveServerBeginsOnTimeAfterASlowStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli() - 2000, PeriodMS: 500,
			RoundsPerEpoch: 2, EpochsPerBlock: 1})
		var dealt uint64
		network.TakeFrom(func(height uint64, _ int) []registry.Signed {
			if dealt = height; height == 1 {
				time.Sleep(4 * time.Second)
			}
			return nil
		})
		wires := NewWires(t)
		url := wires.Live(network, 100)
		due := network.RoundAt(time.Now())
		if network.RoundsThrough(dealt) < due {
			t.Errorf("round %d is due, and only %d blocks are dealt", due, dealt)
		}
		c := chaintest.Must(client.New(network.Reader(), []string{url}, client.WithHTTPClient(wires.Client())))
		if latest := chaintest.Must(c.Latest(t.Context())); latest.Number != due {
			t.Errorf("round %d is the latest, and %d is due", latest.Number, due)
		}
	})
}
