//go:build !linux

package volume

import "errors"

// No volume can be mounted here. These let the rest of the laboratory build.

func syncfs(int) error { return errors.ErrUnsupported }

func allocate(int, int64, int64) error { return errors.ErrUnsupported }
