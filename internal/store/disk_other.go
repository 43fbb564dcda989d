//go:build !linux

package store

import (
	"os"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

func openFile(path string, flag int) (*os.File, error) { return os.OpenFile(path, flag, 0o600) }

func (f osFile) Sync() error { return durable.Sync(f.File) }

func (osFile) Uncache(_, _ int64) {}
