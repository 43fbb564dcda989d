package mesh

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/version"
)

// A call is one message and its answer, between two ends that need not know each other's keys.
// It is how a member without links learns of new committees, and hands in its new keys. A newcomer
// also shows by calls that it runs. All of those prove themselves, so nothing that is said in a call is trusted.

// CallTimeout bounds a call after its handshake.
const CallTimeout = 10 * time.Second

const smallCall = 2 << 10 // bytes, which have room for a renewal

// CallProtocol is the name by which TLS tells a call on this chain from a link.
func CallProtocol(c *spec.Chain) string {
	return fmt.Sprintf("tallyglass/%d/%v/call", version.Wire, c.Hash())
}

// Call sends a message over a new connection to any member's listener, and returns its answer. It closes raw.
func (m *Mesh) Call(ctx context.Context, raw net.Conn, message []byte) ([]byte, error) {
	answer, _, err := m.CallAnybody(ctx, raw, message)
	return answer, err
}

// CallAnybody is [Mesh.Call] for a member that may have reached its own listener, and tells whether it has.
func (m *Mesh) CallAnybody(ctx context.Context, raw net.Conn, message []byte) (answer []byte, own bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { raw.Close() })
	config := baseConfig()
	config.Certificates, config.NextProtos = []tls.Certificate{m.nameless}, []string{CallProtocol(m.Chain)}
	config.ServerName = "call" // which no link has, so the other end shows its nameless certificate
	conn := tls.Client(m.meter(raw), config)
	if err := writeCall(conn, message); err != nil {
		return nil, false, err
	}
	answer, err = m.readCall(conn, func(int) bool { return true })
	shown := conn.ConnectionState().PeerCertificates
	return answer, len(shown) > 0 && bytes.Equal(shown[0].Raw, m.nameless.Certificate[0]), err
}

// answerCall charges the strangers' account for a call's bytes before it reads them, and for its work and answer.
// A small call counts as an open handshake until it is known to need that account.
func (m *Mesh) answerCall(ctx, handshake context.Context, conn *tls.Conn) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	detach, leave := context.AfterFunc(handshake, cancel), func() {}
	defer func() { leave() }()
	enter := func() {
		if detach() {
			leave = m.strangers.Enter(conn.RemoteAddr(), cancel)
		}
	}
	message, err := m.readCall(conn, func(size int) bool {
		if size >= smallCall {
			enter()
		}
		return m.afford(ctx, &m.strangers.In, size)
	})
	if err != nil {
		return
	}
	if len(message) < smallCall && m.AnswerAtOnce != nil {
		if answer := m.AnswerAtOnce(message); answer != nil && m.afford(ctx, &m.strangers.Out, len(answer)) {
			_ = writeCall(conn, answer) // the caller will try again
			return
		}
	}
	enter()
	var answer []byte
	m.strangers.Do(ctx, func() { answer = m.Answer(message) })
	if ctx.Err() == nil && m.afford(ctx, &m.strangers.Out, len(answer)) {
		_ = writeCall(conn, answer) // the caller will try again
	}
}

// afford waits until some bytes can be paid for. A few need not wait, since the limit on
// handshakes bounds them already. So large calls cannot crowd out a renewal.
func (m *Mesh) afford(ctx context.Context, bytes *account.Bucket, size int) bool {
	if size >= smallCall && !bytes.Await(ctx) {
		return false
	}
	bytes.Spend(float64(size))
	bytes.LimitOverdraft(float64(m.MaxCall))
	return true
}

func writeCall(conn *tls.Conn, message []byte) error {
	_, err := conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message...))
	return err
}

func (m *Mesh) readCall(conn *tls.Conn, afford func(size int) bool) ([]byte, error) {
	raw := conn.NetConn().(*meteredConn)
	raw.records, raw.bytes = m.MaxCall/recordSize+handshakeRecords, 2*(m.MaxCall+recordSize)
	var head [4]byte
	if _, err := io.ReadFull(conn, head[:]); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(head[:]))
	if size > int64(m.MaxCall) || !afford(int(size)) {
		return nil, errors.New("the call is too long")
	}
	message, err := io.ReadAll(io.LimitReader(conn, size)) // a length is only a claim
	if err == nil && int64(len(message)) < size {
		err = io.ErrUnexpectedEOF
	}
	return message, err
}
