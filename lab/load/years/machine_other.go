//go:build !linux

package years

import "errors"

func lastCores(int) (string, error) { return "", errors.ErrUnsupported }

func evictFile(string) error { return errors.ErrUnsupported }
