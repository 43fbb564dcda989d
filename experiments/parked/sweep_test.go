package main

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"tallyglass.example/tallyglass/internal/lease/udp"
)

type frames [][]byte

func (f *frames) Room() []byte     { return make([]byte, 0, 2048) }
func (f *frames) Put(frame []byte) { *f = append(*f, frame) }
func (f *frames) Flush() int       { return 0 }

// A client loses frames and acknowledgements, and its sequence numbers wrap. It reads as TCP and TLS do.
func TestALossyClientReadsEveryEventAndNoNonceSealsTwoTexts(t *testing.T) {
	for seed := range uint64(50) {
		r, out := rand.New(rand.NewPCG(seed, 0)), new(frames)
		s := stream{slot: new(slot), cipher: must(cipher.NewGCM(must(aes.NewCipher(make([]byte, 16))))), record: 3}
		s.seq = -r.Uint32N(2000)
		s.acked.Store(s.seq)
		s.window.Store(r.Uint32N(2000))
		h := share{out: out, batch: 8, streams: []stream{s}}
		var l log
		var written, read []byte
		expects, record, records := s.seq, s.record, map[uint32][]byte{}
		for now := uint32(0); now < 400_000; now += 100 {
			if now < 20_000 && r.IntN(8) == 0 {
				event := bytes.Repeat([]byte{byte(len(l))}, 1+r.IntN(500))
				l, written = l.with(event), append(written, event...)
			}
			*out = nil
			h.sweep(l, func() uint32 { return now })
			for _, f := range *out {
				seq, sealed := binary.BigEndian.Uint32(f[seqAt:]), f[dataAt:]
				if udp.Checksum(f[ipAt:tcpAt], 0) != 0 || udp.Checksum(f[sourceAt:], uint64(protocolTCP+len(f)-tcpAt)) != 0 {
					t.Fatalf("seed %d: a checksum is wrong", seed)
				} else if first, again := records[seq]; again && !bytes.Equal(first, sealed) {
					t.Fatalf("seed %d: a repair differs from the first copy", seed)
				}
				records[seq] = sealed
				if seq == expects && r.IntN(4) > 0 {
					text, err := s.cipher.Open(nil, binary.BigEndian.AppendUint64(make([]byte, 4), record), sealed[5:], sealed[:5])
					if err != nil {
						t.Fatalf("seed %d: record %d does not open", seed, record)
					}
					read, expects, record = append(read, text[:len(text)-1]...), expects+uint32(len(sealed)), record+1
				}
				if r.IntN(4) > 0 {
					s.acked.Store(expects)
				}
			}
		}
		if !bytes.Equal(read, written) || h.repairs == 0 {
			t.Errorf("seed %d: %d of %d bytes were read, after %d repairs", seed, len(read), len(written), h.repairs)
		}
	}
}
