package upstream

import (
	"compress/gzip"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
)

func TestAFileThatIsStoredCompressedIsRead(t *testing.T) {
	noise := make([]byte, 100_000)
	rand.NewChaCha8([32]byte{}).Read(noise)
	for name, file := range map[string]string{
		"it shrinks": strings.Repeat("tile", 250), "it is short": `{"total":0}`, "it is random": string(noise),
	} {
		t.Run(name, func(t *testing.T) { readCompressed(t, file) })
	}
}

func readCompressed(t *testing.T, file string) {
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		packed := gzip.NewWriter(w)
		packed.Write([]byte(file))
		packed.Close()
	}))
	defer store.Close()
	s, err := New(store.URL)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := s.get(t.Context(), "/", 0, len(file)); err != nil || string(got) != file {
		t.Errorf("it read %.20q, %v", got, err)
	}
	if _, err := s.get(t.Context(), "/", 0, len(file)-1); !errors.Is(err, spec.ErrMalformed) {
		t.Errorf("one byte over the limit gave %v", err)
	}
}
