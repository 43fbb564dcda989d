//go:build linux

// Layouts fills a store with synthetic history of the real sizes at n = 120, and
// measures it: bytes kept and written, the time to open, and random reads with
// and without the operating system's cache.
//
//	go run -C experiments ./layouts -dir D -layout flat -rounds 78900000 -commitments 1000000 -shares 150000
//	go run -C experiments ./layouts -dir D -layout flat -read
//	go run -C experiments ./layouts -dir D -layout flat -append 3000
//	go run -C experiments ./layouts -dir D -layout flat -repair
//
// "flat" is the product's store. "tables" (a Pebble database for each kind of record)
// and "single" (one for all) lost; journal/storage-layout.md says why. The records are
// random bytes, so no round verifies.
package main

import (
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A layout is what the measurements need of a store. Every write is fsynced.
type layout interface {
	PutSeals(...*spec.Seal) error
	PutOpenings(first uint64, openings ...spec.Opening) error
	PutShares(...*spec.EncryptedShares) error
	Round(uint64) (*spec.Round, error)
	Newest() uint64
	Close() error
}

var (
	dir         = flag.String("dir", "", "the store's folder")
	name        = flag.String("layout", "flat", "flat, tables or single")
	rounds      = flag.Uint64("rounds", 90000, "rounds to write")
	commitments = flag.Uint64("commitments", 1<<62, "of the newest rounds, how many have commitments")
	shares      = flag.Uint64("shares", 1<<62, "and how many have encrypted shares")
	crumbs      = flag.Int("crumbs", 0, "add this many tiny files to a filled store of tables")
	reading     = flag.Bool("read", false, "measure a store that is already filled")
	appending   = flag.Uint64("append", 0, "add this many rounds to a filled store, one at a time")
	repairing   = flag.Bool("repair", false, "flip a bit in a filled store, and see what it costs")

	chain = chaintest.New(1, 120, spec.Params{EpochsPerBlock: 1}).Chain
)

func main() {
	flag.Parse()
	open := layouts[*name]
	if open == nil || *dir == "" {
		log.Fatal("give -dir, and a -layout that exists")
	}
	switch {
	case *reading:
		read(open)
	case *appending > 0:
		appendRounds(must(open(*dir)))
	case *repairing && *name == "flat":
		repairFlat()
	case *repairing && *name == "tables":
		repairTables()
	case *repairing:
		log.Fatal("this layout has no repair")
	case *crumbs > 0:
		addCrumbs(*crumbs)
	default:
		fill(must(open(*dir)))
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

var stream = rand.NewChaCha8([32]byte{})

func random(n int) []byte {
	b := make([]byte, n)
	stream.Read(b)
	return b
}

func written() float64 { return float64(must(must(procfs.Self()).IO()).WriteBytes) }

func summary(times []time.Duration) string {
	slices.Sort(times)
	at := func(percent int) time.Duration { return times[(len(times)-1)*percent/100].Round(time.Microsecond) }
	return fmt.Sprintf("p50 %v, p99 %v, max %v", at(50), at(99), at(100))
}

func fill(s layout) {
	block := uint64(chain.EpochsPerBlock * chain.RoundsPerEpoch)
	began, height := time.Now(), uint64(1)
	for done := uint64(0); done < *rounds; {
		// A block at a time, as a member writes, unless there are only proofs.
		left, blocks := *rounds-done, uint64(1)
		if left > *shares+256*block {
			blocks = 256
		}
		var seals []*spec.Seal
		var deep []*spec.EncryptedShares
		for range blocks {
			seal := chaintest.ShapedSeal(chain, height, random(chain.SealSizeAt(height)))
			var sets []*spec.EncryptedShares
			for i := range seal.Epochs {
				e := &spec.EncryptedShares{Epoch: chain.FirstEpoch(height) + uint64(i)}
				seal.Epochs[i].Header.Epoch = e.Epoch
				if left <= *shares {
					e.Encrypted = random(chain.Scheme().SharesSize())
				}
				if left <= *commitments {
					e.Commitments, deep = random(chain.Scheme().CommitmentsSize()), append(deep, e)
				}
				sets = append(sets, e)
			}
			chaintest.Bind(seal, new(registry.Record), sets...)
			seals, height = append(seals, seal), height+1
		}
		openings := make([]spec.Opening, blocks*block)
		for i := range openings {
			stream.Read(openings[i][:curve.G1Size])
		}
		must(0, s.PutShares(deep...))
		must(0, s.PutSeals(seals...))
		must(0, s.PutOpenings(done+1, openings...))
		done += blocks * block
	}
	n := float64(s.Newest())
	must(0, s.Close())
	var files, history, logs float64
	walk(func(path string, info fs.FileInfo) {
		if files++; filepath.Ext(path) == ".log" { // of constant size, and reused
			logs += float64(info.Size())
		} else {
			history += float64(info.Size())
		}
	})
	fmt.Printf("%s: %.0f rounds in %.0f s; %.0f files, %.2f GB and %.0f MB of logs; a round: %.0f B kept, %.0f B written\n",
		*name, n, time.Since(began).Seconds(), files, history/1e9, logs/1e6, history/n, written()/n)
}

func walk(visit func(path string, info fs.FileInfo)) {
	must(0, filepath.Walk(*dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			visit(path, info)
		}
		return nil
	}))
}

func forget() {
	walk(func(path string, _ fs.FileInfo) {
		if f, err := os.Open(path); err == nil {
			unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
			f.Close()
		}
	})
}

func read(open func(string) (layout, error)) {
	forget()
	began := time.Now()
	s := must(open(*dir))
	fmt.Printf("%s: %d rounds open in %.0f ms\n", *name, s.Newest(), time.Since(began).Seconds()*1000)
	const readers, each = 4, 1000
	for _, cache := range []string{"cold", "warm"} {
		times := make([]time.Duration, readers*each)
		var group sync.WaitGroup
		for k := range readers {
			group.Go(func() {
				random := rand.New(rand.NewPCG(uint64(k), 0)) // the same rounds both times
				for i := range each {
					began := time.Now()
					must(s.Round(1 + random.Uint64N(s.Newest()))).JSON()
					times[k*each+i] = time.Since(began)
				}
			})
		}
		group.Wait()
		fmt.Printf("  %s random reads: %s\n", cache, summary(times))
	}
	fmt.Printf("  peak memory %d MiB\n", must(must(procfs.Self()).NewStatus()).VmHWM>>20)
	must(0, s.Close())
}
