// Package dial opens the TCP connections of clients, mirrors and members. See journal/dialling.md.
//
// It differs from [net.Dialer] in three ways. A look-up outlives the dial that began it, so the resolver can reach its
// next name server. While look-ups fail or hang, a name keeps its last addresses. And a silent address is raced by
// the next, and is tried last from then on.
package dial

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// headStart is the least that an address has over the next, and that a look-up has over a name's old addresses.
	headStart = 300 * time.Millisecond
	// patience is a look-up's head start if the last one was answered in that time. An old address may be a stranger's.
	patience = 2 * time.Second
)

// A Func is [net.Dialer.DialContext].
type Func = func(ctx context.Context, network, address string) (net.Conn, error)

// A Dialler is safe for concurrent use. Its zero value uses the system's resolver and sockets.
type Dialler struct {
	Open   Func // is given only IP addresses
	LookUp func(ctx context.Context, host string) ([]net.IPAddr, error)

	mu    sync.Mutex
	names map[string]*name
}

type waitingKey struct{}

// WhileLookingUp has dials call back, several times a second, for as long as they have no address to try.
// That time is the name servers', so a caller may keep it out of its peer's.
func WhileLookingUp(ctx context.Context, waiting func()) context.Context {
	return context.WithValue(ctx, waitingKey{}, waiting)
}

// Dial is a [Func]. It opens one socket, unless an address fails or is silent.
func (d *Dialler) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, notIP := netip.ParseAddr(host); err != nil || host == "" || notIP == nil {
		return d.open(ctx, network, address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n, asked := d.ask(ASCII(host))
	var (
		tried   []string
		running int
		failure error
	)
	ended, answered, next := make(chan attempt), asked.done, time.NewTimer(asked.headStart-time.Since(asked.at))
	defer next.Stop()
	for {
		select {
		case <-answered:
			answered = nil
			if running > 0 {
				continue
			}
		case <-next.C:
		case a := <-ended:
			if a.err == nil {
				n.noteWinner(tried, a)
				return a.conn, nil
			}
			running, failure = running-1, cmp.Or(failure, a.err)
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: network, Err: ctx.Err()}
		}
		ip, wait := n.next(tried)
		next.Reset(wait)
		if ip != "" {
			tried, running = append(tried, ip), running+1
			go d.try(ctx, network, ip, port, ended)
		} else if running == 0 && failure != nil {
			return nil, failure
		} else if running == 0 && answered == nil {
			return nil, &net.OpError{Op: "dial", Net: network, Err: asked.err}
		} else if waiting, ok := ctx.Value(waitingKey{}).(func()); ok && running == 0 {
			waiting()
		}
	}
}

// An attempt is how one address has answered.
type attempt struct {
	ip   string
	took time.Duration
	conn net.Conn
	err  error
}

func (d *Dialler) try(ctx context.Context, network, ip, port string, ended chan<- attempt) {
	began := time.Now()
	conn, err := d.open(ctx, network, net.JoinHostPort(ip, port))
	select {
	case ended <- attempt{ip, time.Since(began), conn, err}:
	case <-ctx.Done():
		if err == nil {
			conn.Close()
		}
	}
}

func (d *Dialler) open(ctx context.Context, network, address string) (net.Conn, error) {
	if d.Open != nil {
		return d.Open(ctx, network, address)
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}
