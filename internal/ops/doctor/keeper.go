package doctor

import (
	"net"
	"os"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/keeper"
	"tallyglass.example/tallyglass/internal/keeper/handoff"
)

// Keeper runs the checks of a keeper.
func Keeper(c keeper.Config) []Finding {
	var f findings
	if err := keeper.Check(c.Device); err != nil {
		f.add("device", Fail, "%v; check --device", err)
	} else {
		f.add("device", OK, "a default route uses %s", c.Device)
	}
	f.keeperSocket(c.Socket)
	count, _ := os.ReadFile("/proc/sys/net/netfilter/nf_conntrack_count") // which is missing if nothing tracks them
	if tracked := strings.TrimSpace(string(count)); tracked != "" && tracked != "0" {
		f.add("tracking", Warn, "the kernel tracks %s connections; exempt the mirror's port with notrack, "+
			"or each parked stream leaves an entry for five days", tracked)
	} else {
		f.add("tracking", OK, "the kernel tracks no connections")
	}
	return f
}

// keeperSocket says nothing to the keeper, so the mirror's session goes on.
func (f *findings) keeperSocket(path string) {
	conn, err := net.DialTimeout(handoff.Network, path, time.Second)
	if err != nil {
		f.add("keeper", Warn, "%v; until one listens there, streams stay in the kernel", err)
		return
	}
	conn.Close()
	f.add("keeper", OK, "one listens at %s", path)
}
