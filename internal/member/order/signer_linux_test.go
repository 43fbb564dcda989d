package order

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// stopResume begins a resume, and holds it in its look at the record, which is a pipe for that moment.
func stopResume(t *testing.T, path string) (goOn func() error) {
	chaintest.Must(0, syscall.Mkfifo(path, 0o600))
	resumed := make(chan error, 1)
	go func() { resumed <- signstate.Resume(path, 4) }()
	pipe := chaintest.Must(os.OpenFile(path, os.O_WRONLY, 0))
	t.Cleanup(func() { pipe.Close() })
	chaintest.Must(0, os.Remove(path))
	return func() error { pipe.Close(); return <-resumed }
}

// The resume saw no record, and must not act on that once the member has written.
func TestAStoppedResumeNeitherStallsItsMemberNorUndoesItsWrites(t *testing.T) {
	for name, write := range map[string]func(*signer){
		"prove":   func(s *signer) { s.prove(10, 0) },
		"discard": func(s *signer) { s.discard() },
		"note":    func(s *signer) { s.note(9) },
		"rebuild": func(s *signer) {
			(&Service{Config: Config{Log: slog.New(slog.DiscardHandler)}, lostLater: []string{s.path}}).rebuildLaterRecords()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &signer{path: filepath.Join(t.TempDir(), "signing.record")}
			goOn := stopResume(t, s.path)
			written := make(chan struct{})
			go func() { write(s); close(written) }()
			select {
			case <-written:
			case <-time.After(30 * time.Second):
				t.Fatal("the member waits for the resume")
			}
			before := chaintest.Must(os.ReadFile(s.path))
			err := goOn()
			if after := chaintest.Must(os.ReadFile(s.path)); err == nil || string(after) != string(before) {
				t.Errorf("the resume wrote over the member's file, or says that it did (error: %v)", err)
			}
		})
	}
}
