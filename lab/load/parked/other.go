//go:build !linux

package parked

import (
	"context"
	"errors"
	"io"
)

// Run needs Linux.
func Run(context.Context, Config, io.Writer) error { return errors.ErrUnsupported }

// Work needs Linux.
func Work(io.Reader, io.Writer) error { return errors.ErrUnsupported }
