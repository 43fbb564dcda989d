package durable

import (
	"os"
	"path/filepath"
	"testing"
)

// Another goroutine may make a height's folder between a read and its judgement.
func TestWhatIsMadeJustAfterAReadWasAbsent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "1")
	_, absent := os.ReadDir(path)
	if err := os.Mkdir(path, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := Judge(path, absent); err != nil {
		t.Error(err)
	}
}
