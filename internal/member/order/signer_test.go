package order

import (
	"path/filepath"
	"testing"

	"tallyglass.example/tallyglass/internal/member/signstate"
)

// A member without a record writes over the file whenever it witnesses an intent, as when another operator has just resumed.
func TestAResumeAndItsMemberMayWriteAtTheSameMoment(t *testing.T) {
	for range 40 {
		s := &signer{path: filepath.Join(t.TempDir(), "signing.record")}
		resumed := make(chan error, 1)
		go func() { resumed <- signstate.Resume(s.path, 4) }()
		for member := uint16(0); len(resumed) == 0; member++ {
			if err := s.witness(4, []signstate.Intent{{Member: member}}, false); err != nil {
				t.Errorf("the member fails: %v", err)
				break
			}
		}
		if err := <-resumed; err != nil {
			t.Fatalf("the resume fails: %v", err)
		} else if r, err := signstate.Load(s.path); err != nil || r.Resumed != 4 {
			t.Fatalf("the resumed record is gone: %v", err)
		}
	}
}
