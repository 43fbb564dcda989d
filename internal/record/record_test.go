package record_test

import (
	"bytes"
	"errors"
	"testing"

	"tallyglass.example/tallyglass/internal/curve"
	"tallyglass.example/tallyglass/internal/record"
)

var sample = record.Record{
	Last: record.Position{Height: 7, Turn: 2, Step: record.Precommit},
	Vote: []byte("vote"), Lock: []byte("lock"), Abstain: 3,
}.Bytes()

func TestAnyDamageIsNoticed(t *testing.T) {
	if r, err := record.Parse(sample); err != nil || !bytes.Equal(r.Bytes(), sample) {
		t.Fatalf("a whole record does not come back: %v", err)
	}
	for at := range sample {
		flipped := bytes.Clone(sample)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, sample[:at], append(bytes.Clone(sample), sample[:at+1]...)} {
			if _, err := record.Parse(damaged); !errors.Is(err, record.ErrDamaged) {
				t.Errorf("damage at byte %d: %v", at, err)
			}
		}
	}
}

// The checksum is added here, since no fuzzer would find it.
func FuzzParse(f *testing.F) {
	f.Add(sample[:len(sample)-32])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, body []byte) {
		sum := curve.Hash("record", body)
		data := append(bytes.Clone(body), sum[:]...)
		if r, err := record.Parse(data); err == nil && !bytes.Equal(r.Bytes(), data) {
			t.Error("a record has a second encoding")
		}
	})
}

func TestANewerRecordIsNotTakenForDamage(t *testing.T) {
	body := []byte("\x02 whatever a later release keeps")
	sum := curve.Hash("record", body)
	if _, err := record.Parse(append(body, sum[:]...)); !errors.Is(err, record.ErrVersion) {
		t.Errorf("got %v", err)
	}
}
