//go:build !linux

package eventloop

import (
	"errors"
	"net/netip"
	"time"
)

var errNotLinux = errors.New("the load needs Linux")

const maxEvents = 1

type event struct{ Fd int32 }

type poller struct{ bell int }

func newPoller() (*poller, error)                        { return nil, errNotLinux }
func (*poller) close()                                   {}
func (*poller) ring()                                    {}
func (*poller) silence()                                 {}
func (*poller) add(int) error                            { return errNotLinux }
func (*poller) remove(int)                               {}
func (*poller) watchWrites(int, bool)                    {}
func (*poller) wait(time.Duration) []event               { return nil }
func (*poller) read(int, []byte) (int, time.Time, error) { return 0, time.Time{}, errNotLinux }
func sleep(time.Duration)                                {}
func write(int, []byte) int                              { return 0 }
func duplicate(int) (int, error)                         { return -1, errNotLinux }
func connect(netip.Addr, netip.AddrPort) (int, error)    { return -1, errNotLinux }
func hasFailed(event) bool                               { return true }
func closeFile(int)                                      {}

// Hurry does nothing here.
func Hurry() {}
