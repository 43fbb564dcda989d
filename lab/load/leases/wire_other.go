//go:build !linux

package leases

import (
	"context"
	"errors"
	"os/exec"
)

// Isolate returns nil, since only Linux has network namespaces.
func Isolate(context.Context, ...string) *exec.Cmd { return nil }

func useLargePages([]client) {}

type wire struct{ ends []end }

func newWire(int, int) (*wire, error) { return nil, errors.New("a crowd with leases needs Linux") }
func (*wire) dropped() (in, out int)  { return 0, 0 }
func (*wire) close()                  {}
