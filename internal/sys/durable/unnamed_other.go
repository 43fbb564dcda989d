//go:build !linux

package durable

import (
	"errors"
	"io/fs"
)

func writeUnnamed(string, []byte, fs.FileMode) error { return errors.ErrUnsupported }
