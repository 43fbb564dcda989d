package load

import (
	"cmp"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"slices"

	"tallyglass.example/tallyglass/internal/sys/sessions"
)

// DefaultList is how many servers a client lists, as the guide advises.
const DefaultList = 8

// busyWeight is how many times more reads and first places a busy server gets than another.
const busyWeight = 5

// turns returns how many turns go round the servers once. A busy server has several of them.
func (c Config) turns() int { return len(c.URLs) + (busyWeight-1)*c.Busy }

// serverAt returns the server that has a turn.
func (c Config) serverAt(turn int) int {
	turn %= c.turns()
	if turn < len(c.URLs) {
		return turn
	}
	return turn % c.Busy
}

// Share returns the part of the reads, and of the first places in lists, that a server gets.
func (c Config) Share(server int) float64 {
	if server < c.Busy {
		return busyWeight / float64(c.turns())
	}
	return 1 / float64(c.turns())
}

func (c Config) listLength() int { return min(cmp.Or(c.List, DefaultList), len(c.URLs)) }

// ListOf returns the servers that a client lists, in order of rank. Only the first place
// favours the busy ones, since no process has the files for a stream from every client.
func (c Config) ListOf(client int) []int {
	list := rand.New(rand.NewPCG(uint64(client), 2)).Perm(len(c.URLs))
	first := slices.Index(list, c.serverAt(client))
	list[0], list[first] = list[first], list[0]
	return list[:c.listLength()]
}

// An identity is what one client shows on all its connections.
type identity struct {
	tls     *tls.Config
	address net.IP // towards servers on loopback; if nil, the kernel chooses
}

// identityOf gives this process's i-th client an address of its own, in a network of sixteen clients. From
// a single address, the kernel would search ever longer for each port, and servers would see one greedy stranger.
func (r *run) identityOf(i int) *identity {
	id := &identity{tls: newTLS(len(r.servers))}
	if n := r.FirstClient + i; r.OwnAddresses {
		id.address = net.IPv4(127, byte(1+n%240), byte(n/240/16), byte(1+n/240%16))
	}
	return id
}

// newTLS returns the settings of one client, which exchanges keys and resumes sessions as the Go client does.
// Answers prove themselves, so any certificate will do.
func newTLS(servers int) *tls.Config {
	config := sessions.NewConfig(servers)
	config.InsecureSkipVerify = true
	return config
}
