package mesh

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/version"
)

// Members that share no protocol fall back on this one, in which each tells its
// version, chain and clock and hangs up. It must never change: it is what lets
// any two releases name each other in a refusal.
const (
	introduction     = "tallyglass/introduction"
	introductionSize = 128
	introductionText = "wire %d chain %s time %d\n"

	remindEvery = 10 * time.Minute
)

// An Introduction is what a member says of itself.
type Introduction struct {
	Wire  int
	Chain spec.Hash
	Time  time.Time
}

// Conflict says why a member of chain cannot link to the one introduced, or is nil.
func (in Introduction) Conflict(chain *spec.Chain) error {
	switch {
	case in.Wire != version.Wire:
		return fmt.Errorf("it speaks wire version %d, and this release speaks %d", in.Wire, version.Wire)
	case in.Chain != chain.Hash():
		return fmt.Errorf("it has the genesis of chain %v", in.Chain)
	}
	return nil
}

// Probe has a member introduce itself, and returns how far its clock is ahead.
// It needs no Run, and disturbs no link of a member that runs with the same key.
func (m *Mesh) Probe(ctx context.Context, member int) (Introduction, time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := m.handshake(ctx, m.peer(member))
	if err != nil {
		return Introduction{}, 0, err
	}
	start := time.Now()
	theirs, err := m.introduce(conn, true)
	return theirs, theirs.Time.Sub(start.Add(time.Since(start) / 2)), err
}

// introduce closes conn. Whoever dialled speaks first.
func (m *Mesh) introduce(conn *tls.Conn, dialled bool) (theirs Introduction, err error) {
	defer conn.NetConn().Close()
	conn.SetDeadline(time.Now().Add(handshakeTimeout))
	speak := func() { // a failure shows at the other end
		text := fmt.Sprintf(introductionText, version.Wire, m.Chain.Hash(), time.Now().UnixMicro())
		fmt.Fprintf(conn, "%-*s", introductionSize, text)
	}
	if dialled {
		speak()
	} else {
		defer speak()
	}
	text := make([]byte, introductionSize)
	if _, err := io.ReadFull(conn, text); err != nil {
		return theirs, err
	}
	var chain string
	var micros int64
	if _, err := fmt.Sscanf(string(text), introductionText, &theirs.Wire, &chain, &micros); err != nil {
		return theirs, fmt.Errorf("its introduction is malformed: %w", err)
	}
	theirs.Time = time.UnixMicro(micros)
	return theirs, theirs.Chain.UnmarshalText([]byte(chain))
}

type refusal struct {
	why        error
	at, logged time.Time
}

// refuse ends a connection on which only the introduction was agreed.
func (m *Mesh) refuse(ctx context.Context, conn *tls.Conn, peer *peer, dialled bool) {
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	m.strangers.Proved(conn.RemoteAddr(), &peer.account)
	theirs, err := m.introduce(conn, dialled)
	if err != nil {
		return
	}
	if why := theirs.Conflict(m.Chain); why != nil { // else it was a probe
		m.logRefusal(peer, "refused a member", why)
	}
}

// logRefusal logs what is wrong with a member, but not often.
func (m *Mesh) logRefusal(peer *peer, what string, why error) {
	m.refusalsMu.Lock()
	r := &peer.refusal
	r.why, r.at = why, time.Now()
	due := time.Since(r.logged) > remindEvery
	if due {
		r.logged = r.at
	}
	m.refusalsMu.Unlock()
	if due {
		m.Log.Warn(what, "member", peer.Name, "why", why)
	}
}

// Refused returns why a member or its message was refused just now, or nil.
func (m *Mesh) Refused(member int) error {
	m.refusalsMu.Lock()
	defer m.refusalsMu.Unlock()
	if p := m.peer(member); p != nil && time.Since(p.refusal.at) < handshakeTimeout {
		return p.refusal.why
	}
	return nil
}
