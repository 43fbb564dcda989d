package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A givenFolder is a data folder in the hands of somebody who can compute checksums, and has no keys.
// It begins with rounds 1 to 5, which end in block 2, the seals through height 5, and the tip at height 6.
type givenFolder struct {
	*chaintest.Network
	t   *testing.T
	dir string
}

func (f givenFolder) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f givenFolder) fill() {
	s := chaintest.Must(store.Open(f.path(""), f.AtGenesis(), apitest.Quiet))
	for height := uint64(1); height <= 5; height++ {
		apitest.PutSeal(f.Network, s, height)
	}
	for round := uint64(1); round <= 5; round++ {
		f.must(s.PutOpenings(round, f.Open(round).Proof.Opening))
	}
	f.must(errors.Join(s.Close(), os.WriteFile(filepath.Join(f.dir, "genesis.json"), f.Info(), 0o600)))
}

func (f givenFolder) path(name string) string { return filepath.Join(f.dir, "store", name) }

func (f givenFolder) write(path string, offset int64, data []byte) {
	file := chaintest.Must(os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600))
	_, err := file.WriteAt(data, offset)
	f.must(errors.Join(err, file.Close()))
}

func words(numbers ...uint64) []byte {
	return chaintest.Must(binary.Append(nil, binary.BigEndian, numbers))
}

func (f givenFolder) withChecksum(kind store.Kind, number uint64, record []byte) []byte {
	chain := f.Hash()
	sum := sha256.Sum256(slices.Concat(chain[:], []byte{byte(kind)}, words(number), record))
	return slices.Concat(record, sum[:16])
}

// record writes a record into its file, or with a suffix into that file's spare.
func (f givenFolder) record(kind store.Kind, number uint64, suffix string, record []byte) {
	path, offset := store.Locate(f.path(""), f.Chain, kind, number)
	f.write(path+suffix, offset, f.withChecksum(kind, number, record))
}

func (f givenFolder) blank(kind store.Kind, number uint64) {
	path, offset := store.Locate(f.path(""), f.Chain, kind, number)
	f.write(path, offset, make([]byte, 64))
}

// state replaces one copy of a state file, such as "tip" and ".0".
func (f givenFolder) state(name, suffix string, version uint64, value []byte) {
	chain := f.Hash()
	body := slices.Concat(chain[:], words(version, uint64(len(value))), value)
	sum := sha256.Sum256(slices.Concat([]byte(name), body))
	f.must(os.WriteFile(f.path(name+suffix), slices.Concat(sum[:], body), 0o600))
}

// index returns one that lists the records from 1 up to an end, and no zone to read at a start.
func index(end uint64) []byte { return words(end, 1<<40, 0, 0, 1, end, 0) }

func (f givenFolder) opening(round uint64) []byte { return f.Open(round).Proof.Opening[:] }

func (f givenFolder) redo(round uint64, opening []byte) []byte {
	sector := make([]byte, 4096)
	copy(sector[round*64:], f.withChecksum(store.Openings, round, opening))
	return append(words(0), sector...)
}

func (f givenFolder) forgedSeal(height uint64) []byte {
	seal := *f.Seal(height)
	seal.NextCertificate = f.Seal(height - 1).NextCertificate
	return seal.Bytes()
}

func (f givenFolder) tip(height uint64, seal []byte) (value []byte) {
	for _, e := range f.Block(height) {
		value = append(value, e.Bytes()...)
	}
	return append(value, seal...)
}

func (f givenFolder) forgedTip(height uint64) []byte {
	value := f.tip(height, nil)
	value[len(value)-1] ^= 1
	return value
}

func (f givenFolder) audit(flags ...string) (string, error) {
	var out bytes.Buffer
	cmd := auditCommand()
	cmd.SetArgs(append(flags, "--dir", f.dir, "--chain", f.Hash().String()))
	cmd.SetOut(&out)
	cmd.SilenceErrors, cmd.SilenceUsage = true, true
	err := cmd.ExecuteContext(f.t.Context())
	return out.String(), err
}

// eachGivenFolder runs check on a new folder after each change.
func eachGivenFolder(t *testing.T, changes map[string]func(givenFolder), check func(givenFolder)) {
	network := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
	network.Change(3, spec.Changes{Renewals: network.Renew(3, 0)})
	original := givenFolder{network, t, t.TempDir()}
	original.fill()
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			f := givenFolder{network, t, t.TempDir()}
			f.must(os.CopyFS(f.dir, os.DirFS(original.dir)))
			change(f)
			check(f)
		})
	}
}

func TestAFolderIsNotValidIfAServerCouldFindAForgeryInIt(t *testing.T) {
	eachGivenFolder(t, map[string]func(givenFolder){
		"a seal to come":    func(f givenFolder) { f.record(store.Seals, 4, "", f.forgedSeal(4)) },
		"a seal in a spare": func(f givenFolder) { f.record(store.Seals, 2, ".spare", f.forgedSeal(2)) },
		"a seal at 0":       func(f givenFolder) { f.record(store.Seals, 0, "", f.Seal(1).Bytes()) },
		"a seal in the tip": func(f givenFolder) { f.state("tip", ".1", 1, f.tip(6, f.forgedSeal(5))) },
		"a seal that the index hides": func(f givenFolder) {
			f.record(store.Seals, 5000, "", f.Seal(5).Bytes())
			f.state("seals.index", ".0", 99, index(6))
		},
		"a file for a later era": func(f givenFolder) { f.write(f.path("seals/000000000009"), 0, f.Seal(5).Bytes()) },
		"the tip":                func(f givenFolder) { f.state("tip", ".0", 99, f.forgedTip(6)) },
		"an old tip":             func(f givenFolder) { f.state("tip", ".1.spare", 1, f.forgedTip(5)) },
		"a tip that stays":       func(f givenFolder) { f.state("tip", ".1.spare", 1<<64-1, f.tip(6, nil)) },
		"an opening in the redo file": func(f givenFolder) {
			f.state("openings.redo", ".0", 99, f.redo(6, f.opening(1)))
		},
		"an opening in an old redo file": func(f givenFolder) {
			f.state("openings.redo", ".0.spare", 1, f.redo(2, f.opening(1)))
		},
		"a redo file that is cut short": func(f givenFolder) { f.state("openings.redo", ".0", 99, []byte{1}) },
		"an opening in a spare":         func(f givenFolder) { f.record(store.Openings, 2, ".spare", f.opening(1)) },
		"an opening that the index hides": func(f givenFolder) {
			f.record(store.Openings, 20000, "", f.opening(1))
			f.state("openings.index", ".0", 99, index(6))
		},
		"an opening in a file that no list shows": func(f givenFolder) { // which a start finds by an old index
			f.record(store.Openings, 1<<62, "", f.opening(1))
			f.state("openings.index", ".1.spare", 1, words(6, 1<<40, 0, 1, 1<<62, 1, 6, 0))
		},
		"a head in the index":    func(f givenFolder) { f.state("seals.index", ".0", 99, index(50)) },
		"a head in an old index": func(f givenFolder) { f.state("openings.index", ".1", 1, index(50)) },
		"a handover in an old lineage": func(f givenFolder) {
			h := *f.Handovers(1)[0]
			h.Certificate = f.Seal(1).NextCertificate
			f.state("lineage", ".1", 1, append(binary.BigEndian.AppendUint32(nil, uint32(len(h.Bytes()))), h.Bytes()...))
		},
		"claims to come": func(f givenFolder) { f.blank(store.Claims, 6) },
		"a link beside the store": func(f givenFolder) {
			f.must(os.Symlink(filepath.Join(f.t.TempDir(), "later"), filepath.Join(f.dir, "unheard.json")))
		},
		"a link among the evidence": func(f givenFolder) {
			f.must(os.Mkdir(filepath.Join(f.dir, "evidence"), 0o700))
			f.must(os.Symlink("/dev/zero", filepath.Join(f.dir, "evidence", "proof.json")))
		},
		"a link": func(f givenFolder) {
			f.must(os.Symlink(filepath.Join(f.t.TempDir(), "later"), f.path("openings.spare")))
		},
	}, func(f givenFolder) {
		out, err := f.audit()
		f.t.Log(err)
		if err == nil {
			f.t.Errorf("the audit said %q", out)
		}
	})
}

func TestAFolderThatACrashLeftIsValid(t *testing.T) {
	eachGivenFolder(t, map[string]func(givenFolder){
		"nothing amiss": func(givenFolder) {},
		"a round in the redo file alone": func(f givenFolder) {
			f.state("openings.redo", ".0", 99, f.redo(5, f.opening(5)))
			f.blank(store.Openings, 5)
			f.state("openings.index", ".0", 99, index(5))
		},
		"a seal in the tip alone": func(f givenFolder) {
			f.blank(store.Seals, 5)
			f.state("seals.index", ".0", 99, index(5))
		},
		"a tip in one copy": func(f givenFolder) { f.state("tip", ".1", 1, f.tip(5, f.Seal(4).Bytes())) },
		"empty files": func(f givenFolder) {
			f.must(os.Truncate(f.path("tip.0"), 0))
			f.write(f.path("seals/000000000009"), 0, nil)
		},
		"shares beyond the head": func(f givenFolder) { f.record(store.Shares, 12, "", f.Shares(12).Encrypted) },
		"a seal without its block's contents": func(f givenFolder) {
			f.record(store.Seals, 6, "", f.Seal(6).Bytes())
			f.record(store.Seals, 7, "", f.Seal(7).Bytes())
		},
		"one seal from two servers": func(f givenFolder) {
			seal := *f.Seal(5)
			seal.NextCertificate = f.Certify(seal.NextHeader, f.QuorumFrom(0))
			if bytes.Equal(seal.NextCertificate, f.Seal(5).NextCertificate) {
				seal.NextCertificate = f.Certify(seal.NextHeader, f.QuorumFrom(1))
			}
			f.record(store.Seals, 5, "", seal.Bytes())
		},
	}, func(f givenFolder) {
		if out, err := f.audit(); err != nil || !strings.Contains(out, "1 to 5\n") || !strings.Contains(out, "all of it") {
			f.t.Errorf("the audit said %q (error: %v)", out, err)
		}
	})
}

// A history that retired keys have forged is valid in itself, so the member's mark is all that shows it.
func TestAFolderThatItsMemberFoundForgedIsNotValid(t *testing.T) {
	mark := func(f givenFolder) { f.write(filepath.Join(f.dir, "contradicted"), 0, nil) }
	eachGivenFolder(t, map[string]func(givenFolder){"a mark": mark}, func(f givenFolder) {
		for _, flag := range []string{"--from=1", "--to=5"} {
			if out, err := f.audit(flag); err == nil || !strings.Contains(err.Error(), "marked as forged") {
				f.t.Errorf("with %s it said %q (error: %v)", flag, out, err)
			}
		}
	})
}

func TestAnAuditOfARangeDoesNotVouchForTheFolder(t *testing.T) {
	eachGivenFolder(t, map[string]func(givenFolder){"nothing amiss": func(givenFolder) {}}, func(f givenFolder) {
		for _, flag := range []string{"--from=2", "--to=5"} {
			if out, err := f.audit(flag); err != nil || !strings.Contains(out, "unchecked") {
				f.t.Errorf("with %s it said %q (error: %v)", flag, out, err)
			}
		}
	})
}
