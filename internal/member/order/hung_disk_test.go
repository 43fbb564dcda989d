package order

import (
	"errors"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/testkit/known"
)

// A member's heartbeats, status and metrics all ask whether it has a record.
func TestAHungWriteOfTheRecordHoldsUpNoStatus(t *testing.T) {
	if known.Bug(t, "NR2", "the status waits for the disk") {
		return
	}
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
