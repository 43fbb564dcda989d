//go:build linux

package main

import (
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"tallyglass.example/tallyglass/experiments/layouts/pebblestore"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// appendRounds writes as a running mirror does: a block at a time, and then each
// round by itself. It times when a round can be read, and when its write returns.
func appendRounds(s layout) {
	var readable, returned, blocks []time.Duration
	before := written()
	for first := s.Newest() + 1; s.Newest()+1-first < *appending; {
		epoch := chain.EpochOf(s.Newest() + 1)
		seal := chaintest.ShapedSeal(chain, 1, random(chain.SealSizeAt(1)))
		seal.Epochs[0].Header.Epoch = epoch
		shares := &spec.EncryptedShares{
			Epoch:       epoch,
			Commitments: random(chain.Scheme().CommitmentsSize()),
			Encrypted:   random(chain.Scheme().SharesSize()),
		}
		chaintest.Bind(seal, new(registry.Record), shares)
		began := time.Now()
		must(0, errors.Join(s.PutShares(shares), s.PutSeals(seal)))
		blocks = append(blocks, time.Since(began))
		for range chain.RoundsPerEpoch {
			changed, seen := changes(s), make(chan time.Time, 1)
			go func() {
				<-changed
				seen <- time.Now()
			}()
			began := time.Now()
			must(0, s.PutOpenings(s.Newest()+1, spec.Opening(random(len(spec.Opening{})))))
			returned = append(returned, time.Since(began))
			readable = append(readable, (<-seen).Sub(began))
		}
	}
	must(0, s.Close())
	fmt.Printf("%s: %.0f B written a round\n  a round is readable: %s\n  its write returns: %s\n  a block: %s\n",
		*name, (written()-before)/float64(len(returned)), summary(readable), summary(returned), summary(blocks))
}

func changes(s layout) <-chan struct{} {
	switch s := s.(type) {
	case flat:
		return s.Head().Changed
	case tables:
		return s.Head().Changed
	}
	log.Fatal("this layout has no head to wait on")
	return nil
}

func flipBit(path string, offset int64) {
	f := must(os.OpenFile(path, os.O_RDWR, 0))
	defer f.Close()
	var b [1]byte
	must(f.ReadAt(b[:], offset))
	must(f.WriteAt([]byte{b[0] ^ 1}, offset))
}

func repairFlat() {
	s := must(store.Open(*dir, chain, slog.Default()))
	defer s.Close()
	round := s.Head().Round / 2
	opening := must(s.Opening(round))
	flipBit(store.Locate(*dir, chain, store.Openings, round))
	began := time.Now()
	_, err := s.Round(round)
	missing := s.Missing(store.Openings)
	must(0, s.PutOpenings(round, opening))
	must(s.Round(round))
	fmt.Printf("flat: %v; %v had to be stored again; served again after %v\n", err, missing, time.Since(began))
}

func repairTables() {
	files := must(filepath.Glob(filepath.Join(*dir, "openings", "*.sst")))
	var large []string
	for _, path := range files {
		if must(os.Stat(path)).Size() > 1<<20 {
			large = append(large, path)
		}
	}
	flipBit(large[len(large)/2], 500_000)
	s := must(pebblestore.Open(*dir, chain, slog.Default()))
	held := s.Head().Round
	for first, err := uint64(1), error(nil); err == nil; first += 10_000 {
		_, err = s.Openings(first, first+9_999)
	}
	began := time.Now()
	_ = s.Close() // it may well complain
	s = must(pebblestore.Open(*dir, chain, slog.Default()))
	defer s.Close()
	fmt.Printf("tables: closed for %v; %d rounds must be fetched again\n", time.Since(began), held-s.Head().Round)
}
