package spec_test

import (
	"errors"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
)

func TestCompactEventsAreAsSpecified(t *testing.T) {
	opening, hash := "ab"+strings.Repeat("00", 47), "cd"+strings.Repeat("00", 31)
	if c, err := spec.ParseCopy([]byte("17"), []byte(opening)); err != nil || c != (spec.Copy{Number: 17, Opening: spec.Opening{0xab}}) {
		t.Errorf("got %v and %v", c, err)
	}
	if event := (spec.StreamHead{Committee: spec.Hash{0xcd}}).Event(); string(event) != "event: head\ndata: 0 "+hash+"\n\n" {
		t.Errorf("got %q", event)
	}
	for _, id := range []string{"", "0", "9007199254740992"} {
		if _, err := spec.ParseCopy([]byte(id), []byte(opening)); !errors.Is(err, spec.ErrMalformed) {
			t.Errorf("the id %q gave %v", id, err)
		}
	}
}

// Whatever is accepted must be the very bytes that a server would send.
func FuzzCompactEvents(f *testing.F) {
	for _, number := range []string{"1", "01", "+1", "1_0"} {
		for _, digits := range []string{"ab", "AB", "a"} {
			f.Add(number, strings.Repeat(digits, 48))
		}
	}
	f.Fuzz(func(t *testing.T, id, data string) {
		if c, err := spec.ParseCopy([]byte(id), []byte(data)); err == nil && string(c.Event()) != "id: "+id+"\ndata: "+data+"\n\n" {
			t.Errorf("%q and %q were taken for %q", id, data, c.Event())
		}
	})
}
