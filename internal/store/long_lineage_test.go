package store

import (
	"errors"
	"path/filepath"
	"runtime"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// storeLineage returns the folder of a member's store that holds all of a network's handovers.
func storeLineage(net *chaintest.Network, dir string) string {
	s := reopen(net, dir)
	chaintest.Must(0, errors.Join(s.PutHandovers(net.Handovers(1)...), s.Close()))
	return dir
}

func reopen(net *chaintest.Network, dir string) *Store {
	return chaintest.Must(OpenMember(filepath.Join(dir, "data"), filepath.Join(dir, "pending"), net.AtGenesis(), quiet))
}

// heldByOpening returns the memory that a store and its chain take.
func heldByOpening(net *chaintest.Network, dir string) int64 {
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before := live()
	s := reopen(net, dir)
	defer s.Close()
	return live() - before
}

// SECURITY.md counts on these two bounds for each handover that colluders cause.
func TestAHandoverCostsLittleMemoryAndDisk(t *testing.T) {
	const handovers, mostMemory, mostDisk = 117, 12 << 10, 1400
	net := chaintest.Churning(handovers)
	without := heldByOpening(net, t.TempDir())
	each := (heldByOpening(net, storeLineage(net, t.TempDir())) - without) / handovers
	if each > mostMemory {
		t.Errorf("a handover takes %d bytes of memory", each)
	}
	if size := len(net.Newest().Handover().Bytes()); size > mostDisk {
		t.Errorf("a handover takes %d bytes in each copy of the lineage", size)
	}
}

// Only a forged certificate can show whether certificates are checked. A member's data
// folder may have been copied from anybody, and an audit is told to believe nothing.
func TestOnlyAStoresOwnLineageIsTakenOnTrust(t *testing.T) {
	net, dir := changing(), t.TempDir()
	forged := *net.Committee(1).Handover()
	forged.Certificate = net.Certify(spec.Header{}, net.QuorumFrom(0))
	s := chaintest.Must(Open(dir, net.AtGenesis(), quiet))
	must(t, errors.Join(s.saveLineage([]*spec.Handover{&forged}), s.Close()))

	if _, err := Inspect(dir, net.AtGenesis(), quiet); !errors.Is(err, spec.ErrInvalid) {
		t.Errorf("an audit: %v", err)
	}
	if _, err := OpenMember(dir, t.TempDir(), net.AtGenesis(), quiet); !errors.Is(err, spec.ErrInvalid) {
		t.Errorf("a member's data folder: %v", err)
	}
	for name, open := range map[string]func() (*Store, error){
		"a mirror's folder":     func() (*Store, error) { return Open(dir, net.AtGenesis(), quiet) },
		"a member's key folder": func() (*Store, error) { return OpenMember(t.TempDir(), dir, net.AtGenesis(), quiet) },
	} {
		s, err := open()
		if err != nil {
			t.Fatalf("%s: the certificate was checked again: %v", name, err)
		}
		must(t, s.Close())
	}
}
