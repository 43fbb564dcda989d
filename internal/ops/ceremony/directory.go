package ceremony

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/sys/dial"
)

const rereadEvery = 2 * time.Second

// A Directory dials members by a peers file that may be edited meanwhile.
type Directory struct {
	// Learned, if set, returns an address that goes before the file's, or "".
	Learned func(name string) string

	path    string
	log     *slog.Logger
	dialler dial.Dialler

	mu        sync.Mutex
	addresses map[string]string
	readAt    time.Time
	complaint string
}

// OpenDirectory reads a peers file for the first time.
func OpenDirectory(path string, log *slog.Logger) (*Directory, error) {
	addresses, err := ReadPeers(path)
	return &Directory{path: path, log: log, addresses: addresses, readAt: time.Now()}, err
}

// Dial connects to a member.
func (d *Directory) Dial(ctx context.Context, name string) (net.Conn, error) {
	address := d.Address(name)
	if address == "" {
		return nil, fmt.Errorf("%s has not told its address yet, and %s has none", name, d.path)
	}
	return d.dialler.Dial(ctx, "tcp", address)
}

// Address returns where a member is dialled, or "" if that is unknown.
func (d *Directory) Address(name string) string {
	if d.Learned == nil {
		return d.Listed(name)
	}
	return cmp.Or(d.Learned(name), d.Listed(name))
}

// Listed returns the file's address for a member, or "".
func (d *Directory) Listed(name string) string { return d.current()[name] }

// Names returns the names in the file, in order.
func (d *Directory) Names() []string { return slices.Sorted(maps.Keys(d.current())) }

// current returns the last good version of the file.
func (d *Directory) current() map[string]string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.readAt) >= rereadEvery {
		d.readAt = time.Now()
		d.reread()
	}
	return d.addresses
}

func (d *Directory) reread() {
	addresses, err := ReadPeers(d.path)
	if err != nil {
		if err.Error() != d.complaint {
			d.log.Warn("the peers file cannot be used, so the old addresses stay", "error", err)
		}
		d.complaint = err.Error()
		return
	}
	for name, address := range addresses {
		if old, known := d.addresses[name]; known && address != old {
			d.log.Info("a member has moved", "member", name, "address", address)
		}
	}
	d.addresses, d.complaint = addresses, ""
}
