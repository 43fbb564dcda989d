//go:build !linux

package store

import "tallyglass.example/tallyglass/internal/sys/durable"

func (f osFile) Sync() error { return durable.Sync(f.File) }

func (osFile) Uncache(_, _ int64) {}
