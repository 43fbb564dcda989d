// Package strictjson decodes JSON that must say nothing more than its Go value does.
package strictjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
)

// Unmarshal accepts what json.Marshal would write for v, up to white space,
// escapes and the order of keys. encoding/json alone would let unknown, missing,
// repeated or differently cased keys through, and so let a reader see an
// unchecked field.
func Unmarshal(data []byte, v any) error {
	if err := json.Unmarshal(data, v); err != nil {
		return err
	}
	want, err := json.Marshal(v)
	if err != nil || bytes.Equal(bytes.TrimSpace(data), want) {
		return err
	}
	if countTokens(data) != countTokens(want) || !reflect.DeepEqual(tree(data), tree(want)) {
		return errors.New("a field is unknown, missing, repeated or not in its one encoding")
	}
	return nil
}

func tree(data []byte) (v any) {
	d := json.NewDecoder(bytes.NewReader(data))
	d.UseNumber()
	_ = d.Decode(&v) // data is known to be JSON
	return v
}

func countTokens(data []byte) (count int) {
	for d := json.NewDecoder(bytes.NewReader(data)); ; count++ {
		if _, err := d.Token(); err != nil {
			return count
		}
	}
}
