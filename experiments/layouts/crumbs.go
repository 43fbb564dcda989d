//go:build linux

package main

import (
	"encoding/binary"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
)

// addCrumbs gives the product's table of shares many tiny files. What a start
// costs goes by the number of files, and five years of real ones fit no test disk.
func addCrumbs(count int) {
	o := &pebble.Options{Logger: quiet{pebble.DefaultLogger}, MemTableSize: 16 << 20, DisableTableStats: true, NoSyncOnClose: true}
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level] = 1
	}
	db := must(pebble.Open(filepath.Join(*dir, "shares"), o))
	it := must(db.NewIter(nil))
	it.Last()
	next := binary.BigEndian.Uint64(it.Key()[1:]) + 1
	must(0, it.Close())
	for i := range uint64(count) {
		must(0, db.Set(binary.BigEndian.AppendUint64([]byte{1}, next+i), make([]byte, 4096), pebble.NoSync))
	}
	must(0, db.Flush())
	must(0, db.Close())
}
