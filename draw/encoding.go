package draw

import (
	"bytes"
	"encoding/json"
	"fmt"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/sys/strictjson"
)

func malformed(what string, why any) error {
	return fmt.Errorf("%w %s: %v", beacon.ErrMalformed, what, why)
}

func invalid(what string, why error) error {
	return fmt.Errorf("%w %s: %w", beacon.ErrInvalid, what, why)
}

func parse(what string, data []byte, v any) error {
	if err := strictjson.Unmarshal(data, v); err != nil {
		return malformed(what, err)
	} else if doc, ok := v.(*receiptJSON); ok && doc.Result.hasNull() {
		return malformed(what, errNullDrum)
	}
	return nil
}

// render writes a document for people to read as well.
func render(v any) []byte {
	var b bytes.Buffer
	e := json.NewEncoder(&b)
	e.SetEscapeHTML(false)
	e.SetIndent("", "  ")
	if err := e.Encode(v); err != nil {
		panic(err) // only this package's own types come here
	}
	return b.Bytes()
}
