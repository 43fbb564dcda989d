package dial

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/idna"
)

// These bound a dialler's memory and work, since other members choose some of the names, and their answers.
const mostNames, mostAddresses = 4096, 32

// A name is what is known of a host.
type name struct {
	mu       sync.Mutex
	asked    *lookup  // or nil if none is under way
	ips      []string // of the last answer, in the resolver's order
	lost     []string // those of them that a later one has beaten, and that have not won since
	distance time.Duration
	isPrompt bool // the last look-up was answered within [patience]
}

type lookup struct {
	at        time.Time
	headStart time.Duration
	done      chan struct{} // is closed when err is set
	err       error
}

// ASCII returns a host's name in the form that name servers and certificates have.
func ASCII(host string) string {
	if ascii, err := idna.Lookup.ToASCII(host); err == nil {
		return ascii
	}
	return host // such as an IPv6 address, or a name with an underscore
}

// ask begins a look-up, unless one is under way. So a name that hangs holds only one thread or socket.
func (d *Dialler) ask(host string) (*name, *lookup) {
	d.mu.Lock()
	if d.names[host] == nil {
		if d.names == nil || len(d.names) == mostNames {
			d.names = map[string]*name{}
		}
		d.names[host] = new(name)
	}
	n, find := d.names[host], d.LookUp
	d.mu.Unlock()
	if find == nil {
		find = net.DefaultResolver.LookupIPAddr
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.asked == nil {
		n.asked = &lookup{at: time.Now(), headStart: headStart, done: make(chan struct{})}
		if n.isPrompt {
			n.asked.headStart = patience
		}
		go func() { n.noteAnswer(find(context.Background(), host)) }() // the resolver has limits of its own
	}
	return n, n.asked
}

// noteAnswer keeps the old addresses after a failure, unless a name server has said that the name is gone.
func (n *name) noteAnswer(found []net.IPAddr, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if failure, ok := errors.AsType[*net.DNSError](err); err == nil || (ok && failure.IsNotFound) {
		n.ips = nil
		for _, ip := range found[:min(len(found), mostAddresses)] {
			n.ips = append(n.ips, ip.String())
		}
	}
	n.isPrompt = err == nil && time.Since(n.asked.at) < patience
	n.asked.err = cmp.Or(err, errors.New("the name has no address"))
	close(n.asked.done)
	n.asked = nil
}

// next returns the address to try after some others, or "", and its head start. The families take turns,
// since a whole one may be cut off.
func (n *name) next(tried []string) (ip string, wait time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	cost := func(ip string) (sum int) {
		if slices.Contains(n.lost, ip) {
			sum += 2
		}
		if len(tried) > 0 && strings.Contains(ip, ":") == strings.Contains(tried[len(tried)-1], ":") {
			sum++
		}
		return sum
	}
	left := slices.DeleteFunc(slices.Clone(n.ips), func(ip string) bool { return slices.Contains(tried, ip) })
	if len(left) > 0 {
		ip = slices.MinFunc(left, func(a, b string) int { return cost(a) - cost(b) })
	}
	return ip, headStart + min(n.distance, time.Second)
}

func (n *name) noteWinner(tried []string, won attempt) {
	n.mu.Lock()
	defer n.mu.Unlock()
	lost := slices.Concat(n.lost, tried[:slices.Index(tried, won.ip)])
	n.lost = slices.DeleteFunc(slices.Clone(n.ips), func(ip string) bool {
		return ip == won.ip || !slices.Contains(lost, ip)
	})
	n.distance = won.took
}
