//go:build !linux

package loss

import "errors"

// Start begins to lose packets, until stop is called or the process ends.
func Start(Config) (stop func(), err error) { return nil, errors.New("losing packets needs Linux") }
