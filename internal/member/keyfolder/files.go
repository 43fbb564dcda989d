package keyfolder

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
)

// MaxFile has room for the largest file, a draft. That holds the lineage, to which
// 39 colluders can add 1.7 MB a year, and no lineage may stop an operator from renewing its keys.
const MaxFile = 128 << 20

// ReadFile reads an operator's file. It stops at a bound, so that naming a disk
// or /dev/zero by mistake costs no memory.
func ReadFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, MaxFile+1))
	if len(data) > MaxFile {
		return nil, fmt.Errorf("%s is far too large for its purpose; check the path", path)
	}
	return data, err
}

// ReadPublicFile is [ReadFile] for a file that is passed around, and so must hold no secret.
func ReadPublicFile(path string) ([]byte, error) {
	data, err := ReadFile(path)
	if HasSecret(data) {
		return nil, fmt.Errorf("%s is a secret key, which must stay with its operator; use the public file beside it", path)
	}
	return data, err
}

// Indented returns an operator's file as JSON that a person can read.
func Indented(v any) []byte {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		panic(err) // only our own types come here
	}
	return append(data, '\n')
}

// HasSecret reports whether a node's or an operator's secret key is among some bytes.
func HasSecret(data []byte) bool { return bytes.Contains(data, []byte(secretPrefix)) }
