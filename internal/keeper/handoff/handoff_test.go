package handoff

import (
	"bytes"
	"testing"
)

func FuzzAMessageKeepsItsMeaning(f *testing.F) {
	offer := &Offer{ID: 1, Rank: 2, Keys: Keys{Suite: 3, Secret: [32]byte{4}, Records: 5, Last: []byte("last")}}
	offer.At.Piece.Index = 6
	for _, m := range []Message{&Hello{Version: 1}, &Welcome{Version: 1}, &Entry{Event: []byte("event")}, offer, &Answer{1, true}} {
		f.Add(Encode(m))
		f.Add(Encode(m)[:4])
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := Decode(b, new(Hello), new(Welcome), new(Entry), new(Offer), new(Answer))
		if _, isAnswer := m.(*Answer); isAnswer { // any byte but 0 is true
			b = append(b[:9:9], min(b[9], 1))
		}
		if err == nil && !bytes.Equal(Encode(m), b) {
			t.Errorf("%x became %x", b, Encode(m))
		}
	})
}
