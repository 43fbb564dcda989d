package member_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Member 3 reveals nothing, so every later round shows that member 0 has gone on.
func TestARunningMemberRepairsDamageAndGoesOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		net := chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli(), PeriodMS: 500, EpochsPerBlock: 2, LookaheadMS: 1000})
		var dirs []string
		ctx, public := start(t, net, func(member int, out wire.Network) wire.Network {
			return []wire.Network{out, out, out, mute{out}}[member]
		}, func(cfg *member.Config) { dirs = append(dirs, filepath.Join(cfg.Dir, "store")) })
		transcript := func(member int, round uint64) string {
			return fmt.Sprintf("http://%s/v1/rounds/%d/transcript", public[member], round)
		}
		want := await(ctx, t, transcript(1, 1))
		await(ctx, t, transcript(0, 3))

		path, offset := store.Locate(dirs[0], net.Chain, store.Commitments, 0)
		file := chaintest.Must(os.OpenFile(path, os.O_WRONLY, 0))
		defer file.Close()
		chaintest.Must(file.WriteAt([]byte("damage"), offset))
		response := chaintest.Must(bubble.Client.Get(transcript(0, 1)))
		response.Body.Close()
		if response.StatusCode == http.StatusOK {
			t.Fatal("the damage was not found")
		}

		if got := await(ctx, t, transcript(0, 1)); !bytes.Equal(got, want) {
			t.Errorf("after the repair the transcript is\n%s\nand not\n%s", got, want)
		}
		await(ctx, t, transcript(1, net.RoundAt(time.Now())+2))
	})
}
