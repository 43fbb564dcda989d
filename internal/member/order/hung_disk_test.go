package order

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// A member's heartbeats, status and metrics all ask whether it has a record.
func TestAHungWriteOfTheRecordHoldsUpNoStatus(t *testing.T) {
	writing, answered := make(chan struct{}), make(chan bool, 1)
	s := &Service{signer: &signer{held: signerState{exists: true}, mayWrite: func() error {
		close(writing)
		<-t.Context().Done()
		return errors.New("the disk has hung")
	}}}
	go s.signer.note(1)
	<-writing
	go func() { answered <- s.HasRecord() }()
	select {
	case <-answered:
	case <-time.After(2 * time.Second):
		t.Error("the status waits for the disk")
	}
}

func TestAMemberWhoseRecordHangsSaysThatItDoesNotVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Service{signer: &signer{held: signerState{exists: true}}}
		s.voting.Store(true)
		s.signer.lock()
		if time.Sleep(hungAfter); !s.Voting() {
			t.Error("a slow write is taken for a hang")
		}
		if time.Sleep(time.Second); s.Voting() || !s.HasRecord() {
			t.Errorf("while the disk hangs, it votes: %v, and has a record: %v", s.Voting(), s.HasRecord())
		}
		if s.signer.unlock(); !s.Voting() {
			t.Error("it does not vote once the disk is back")
		}
		s.signer.held.exists = false
		s.signer.lock()
		if time.Sleep(2 * hungAfter); !s.MayVoteAgain(1) {
			t.Error("it denies a resume that it could not have read")
		}
	})
}
