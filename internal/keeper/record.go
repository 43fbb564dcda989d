package keeper

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"

	"golang.org/x/crypto/chacha20poly1305"

	"tallyglass.example/tallyglass/internal/keeper/handoff"
)

const (
	applicationData = 23
	recordHeader    = 5
	// recordOverhead is what TLS 1.3 adds to an event: a header, the content's type and a tag.
	recordOverhead = recordHeader + 1 + 16
	// handshakeRecords are the most that a mirror may have counted before its secret's first.
	handshakeRecords = 16
)

var order = binary.BigEndian

// A sealer makes the records of one stream.
type sealer struct {
	cipher cipher.AEAD
	iv     [12]byte
}

// newSealer also returns the number of the stream's next record. Tickets, earlier answers and changes of key all
// move that, so it is not taken on trust: the last record must open, with the number before, as application data.
func newSealer(k handoff.Keys) (s sealer, next uint64, ok bool) {
	switch k.Suite { // the calls fail only for a key of the wrong length
	case tls.TLS_AES_128_GCM_SHA256:
		block, _ := aes.NewCipher(expand(k.Secret, "key", 16))
		s.cipher, _ = cipher.NewGCM(block)
	case tls.TLS_CHACHA20_POLY1305_SHA256:
		s.cipher, _ = chacha20poly1305.New(expand(k.Secret, "key", chacha20poly1305.KeySize))
	}
	if s.cipher == nil || len(k.Last) < recordOverhead {
		return sealer{}, 0, false
	}
	s.iv = [12]byte(expand(k.Secret, "iv", len(s.iv)))
	nonce, room := new([12]byte), make([]byte, 0, len(k.Last))
	for next = k.Records; next > 0 && k.Records-next <= handshakeRecords; next-- {
		text, err := s.cipher.Open(room, s.nonce(nonce, next-1), k.Last[recordHeader:], k.Last[:recordHeader])
		if err == nil {
			return s, next, text[len(text)-1] == applicationData
		}
	}
	return sealer{}, 0, false
}

// expand is HKDF-Expand-Label of RFC 8446, with no context.
func expand(secret [32]byte, label string, length int) []byte {
	label = "tls13 " + label
	info := string([]byte{0, byte(length), byte(len(label))}) + label + "\x00"
	key, _ := hkdf.Expand(sha256.New, secret[:], info, length) // the length is in range
	return key
}

func (s *sealer) nonce(room *[12]byte, record uint64) []byte {
	*room = s.iv
	order.PutUint64(room[4:], order.Uint64(room[4:])^record)
	return room[:]
}

// appendRecord is the only place where a keeper encrypts.
func (s *sealer) appendRecord(b []byte, number uint64, e *entry, room *[12]byte) []byte {
	b = order.AppendUint16(append(b, applicationData, 3, 3), uint16(e.end-e.start-recordHeader))
	return s.cipher.Seal(b, s.nonce(room, number), e.text, b[len(b)-recordHeader:])
}
