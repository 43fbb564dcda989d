// Package strictjson decodes JSON that must say nothing more than its Go value does.
package strictjson

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"reflect"
	"slices"
	"strconv"
)

var errNotStrict = errors.New("a field is unknown, missing, repeated or not in its one encoding")

// small is the size up to which a document cannot cost much memory, whatever it holds.
const small = 64 << 10

// Unmarshal accepts what json.Marshal would write for v, up to white space,
// escapes and the order of keys. encoding/json alone would let unknown, missing,
// repeated or differently cased keys through, and so let a reader see an
// unchecked field.
func Unmarshal(data []byte, v any) error {
	if len(data) > small && json.Valid(data) && !fills(decoder(data), reflect.TypeOf(v)) {
		return errNotStrict
	}
	if err := json.Unmarshal(data, v); err != nil {
		return err
	}
	want, err := json.Marshal(v)
	if err != nil || bytes.Equal(bytes.TrimSpace(data), want) {
		return err
	}
	if !bytes.Equal(digest(data), digest(want)) {
		return errNotStrict
	}
	return nil
}

// decoder leaves numbers as text. Otherwise it would round them, and stop at one
// that is too large for a float64, with the rest of the document unseen.
func decoder(data []byte) *json.Decoder {
	d := json.NewDecoder(bytes.NewReader(data))
	d.UseNumber()
	return d
}

// digest is the same for two documents just if they differ only in white space, escapes and the order of keys.
// Trees of them would take fifty times their size, and would hide repeated keys.
func digest(data []byte) []byte {
	h := sha256.New()
	writeValue(h, decoder(data))
	return h.Sum(nil)
}

// writeValue writes the next value in a form that no other has. The input is known to be JSON.
func writeValue(h hash.Hash, d *json.Decoder) {
	token, _ := d.Token()
	switch token := token.(type) {
	case json.Delim:
		h.Write([]byte{byte(token)})
		if token == '{' {
			writeMembers(h, d)
		}
		for d.More() {
			writeValue(h, d)
		}
		_, _ = d.Token() // the closing bracket
	case string:
		h.Write(strconv.AppendQuote(nil, token))
	case json.Number:
		h.Write([]byte(token))
	default:
		fmt.Fprint(h, token)
	}
	h.Write([]byte{';'})
}

// writeMembers writes one hash for all of an object's keys and values, whatever their order.
func writeMembers(h hash.Hash, d *json.Decoder) {
	var members [][sha256.Size]byte
	part := sha256.New()
	for ; d.More(); part.Reset() {
		writeValue(part, d) // the key
		writeValue(part, d)
		members = append(members, [sha256.Size]byte(part.Sum(nil)))
	}
	slices.SortFunc(members, func(a, b [sha256.Size]byte) int { return bytes.Compare(a[:], b[:]) })
	for i := range members {
		part.Write(members[i][:])
	}
	h.Write(part.Sum(nil))
}
