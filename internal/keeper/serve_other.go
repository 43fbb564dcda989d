//go:build !linux

package keeper

import (
	"context"
	"errors"
)

var errNeedsLinux = errors.New("a keeper needs Linux")

// Run fails here.
func Run(context.Context, Config) error { return errNeedsLinux }

// Check fails here.
func Check(string) error { return errNeedsLinux }
