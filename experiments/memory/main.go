//go:build linux

// Memory feeds the Pebble store hours of history of the real sizes at n = 120, as fast
// as the disk allows, with the reads that a member makes and serves. It prints
// the process's memory by the chain's clock. Build it as the product was built,
// since without cgo Pebble's buffers count towards the collector's target.
//
//	CGO_ENABLED=0 go run -C experiments ./memory -dir D -hours 24
//	CGO_ENABLED=0 go run -C experiments ./memory -dir D -hours 24 -mirror
package main

import (
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"

	"tallyglass.example/tallyglass/experiments/layouts/pebblestore"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var (
	dir    = flag.String("dir", "", "an empty folder")
	hours  = flag.Int("hours", 24, "of history")
	mirror = flag.Bool("mirror", false, "use a mirror's buffers")

	chain  = chaintest.New(1, 120, spec.Params{}).Chain
	stream = rand.NewChaCha8([32]byte{})
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func random(n int) []byte {
	b := make([]byte, n)
	stream.Read(b)
	return b
}

func main() {
	if flag.Parse(); *dir == "" {
		log.Fatal("give -dir")
	}
	open := pebblestore.OpenMember
	if *mirror {
		open = pebblestore.Open
	}
	s := must(open(*dir, chain, slog.Default()))
	defer s.Close()
	rest := make([][]byte, 0) // stands in for the rest of a member's heap
	for range 1000 {
		rest = append(rest, random(15<<10))
	}
	fmt.Println("minutes  resident MiB (most since)  live heap MiB  descriptors  files")
	ahead := 1 + uint64(chain.LookaheadMS/chain.PeriodMS)/chain.RoundsThrough(1)
	var tip *spec.Seal
	most, report := 0, 10*time.Minute
	for height := uint64(1); report <= time.Duration(*hours)*time.Hour; height++ {
		tip = decide(s, height, tip)
		for height > ahead && s.Head().Round < chain.RoundsThrough(height-ahead) {
			reveal(s)
		}
		self := must(procfs.Self())
		resident := must(self.Stat()).ResidentMemory() >> 20
		most = max(most, resident)
		if age := time.Duration(s.Head().Round) * chain.Period(); age >= report {
			live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
			metrics.Read(live)
			fmt.Printf("%7.0f  %12d %12d  %13d  %11d  %5d\n", report.Minutes(), resident, most, live[0].Value.Uint64()>>20,
				must(self.FileDescriptorsLen()), len(must(filepath.Glob(filepath.Join(*dir, "*", "*.sst")))))
			if most = 0; report < time.Hour {
				report += 10 * time.Minute
			} else {
				report += min(report, 6*time.Hour)
			}
		}
	}
	runtime.KeepAlive(rest)
}

// decide stores a block as a member does, and returns it.
func decide(s *pebblestore.Store, height uint64, previous *spec.Seal) *spec.Seal {
	block := chaintest.ShapedSeal(chain, 1, random(chain.SealSizeAt(1)))
	var shares []*spec.EncryptedShares
	for i := range block.Epochs {
		epoch, scheme := chain.FirstEpoch(height)+uint64(i), chain.Scheme()
		block.Epochs[i].Header.Epoch = epoch
		shares = append(shares, &spec.EncryptedShares{Epoch: epoch, Commitments: random(scheme.CommitmentsSize()), Encrypted: random(scheme.SharesSize())})
	}
	must(0, s.PutShares(shares...))
	if previous == nil {
		must(0, s.PutTip(block.Epochs))
	} else {
		must(0, s.PutTip(block.Epochs, previous))
	}
	return block
}

// reveal stores an epoch's rounds, and reads as the member, its peers and its readers do.
func reveal(s *pebblestore.Store) {
	first := s.Head().Round + 1
	epoch := chain.EpochOf(first)
	must(s.Shares(epoch))
	must(0, s.PutOpenings(first, make([]spec.Opening, chain.RoundsPerEpoch)...))
	for range chain.RoundsPerEpoch {
		must(s.Round(1 + rand.Uint64N(s.Head().Round))).JSON()
	}
	for range 3 {
		must(s.Shares(rand.Uint64N(epoch + 1)))
	}
}
