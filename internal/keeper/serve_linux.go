package keeper

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tallyglass.example/tallyglass/internal/keeper/handoff"
	"tallyglass.example/tallyglass/internal/lease/udp"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// Run keeps streams until ctx ends. It then resets them, at [DrainRate], and returns nil.
func Run(ctx context.Context, c Config) error {
	return run(ctx, c, func(fd int) socket { return descriptor(fd) }, hookXDP, hookTC)
}

func run(ctx context.Context, c Config, socketOf func(fd int) socket, hooks ...hook) (err error) {
	if err := unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0); err != nil { // keys must not reach a disk
		return err
	}
	d := new(card)
	defer d.close()
	d.link, err = udp.FindDevice(c.Device)
	if err != nil {
		return err
	}
	l, err := listen(c.Socket)
	if err != nil {
		return err
	}
	defer l.Close()
	if err := d.makeMaps(c.Places); err != nil {
		return err
	} else if err := d.attach(hooks...); err != nil {
		return err
	}
	outlets, err := d.openRings()
	if err != nil {
		return err
	}
	d.readRoutes()
	k := newKeeper(c, d, d.slots, outlets)
	c.Log.Info("keeper started; it is experimental", "device", c.Device, "hook", d.hook.name, "queues", len(outlets))

	life, end := context.WithCancel(context.WithoutCancel(ctx)) // streams get their rounds while they drain
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer end()
	helpers.Go(func() { k.accept(life, l, socketOf) })
	helpers.Go(func() {
		for delay.Sleep(life, time.Second) {
			d.readRoutes()
		}
	})
	k.run(ctx)
	return nil
}

// listen lets only the keeper's user and group connect.
func listen(path string) (*net.UnixListener, error) {
	if other, err := net.Dial(handoff.Network, path); err == nil {
		other.Close()
		return nil, fmt.Errorf("another keeper listens at %s", path)
	} else if info, err := os.Lstat(path); err == nil && info.Mode().Type() == os.ModeSocket { // of one that has crashed
		os.Remove(path)
	}
	defer unix.Umask(unix.Umask(0o007))
	return net.ListenUnix(handoff.Network, &net.UnixAddr{Name: path})
}

// accept serves one mirror at a time, so that two can never take turns at the log. A second waits in vain.
func (k *keeper) accept(ctx context.Context, l *net.UnixListener, socketOf func(int) socket) {
	defer context.AfterFunc(ctx, func() { l.Close() })()
	for ctx.Err() == nil {
		conn, err := l.AcceptUnix()
		if err != nil {
			delay.Sleep(ctx, tick)
			continue
		}
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		k.follow(&peer{conn, make([]byte, handoff.MaxMessage), make([]byte, unix.CmsgSpace(4))}, socketOf)
		stop()
		conn.Close()
	}
}

// follow holds a session.
func (k *keeper) follow(p *peer, socketOf func(int) socket) {
	var hello handoff.Hello
	if _, _, err := p.receive(&hello); err != nil { // as when somebody only looks whether there is a keeper
		return
	} else if hello.Version != handoff.Version {
		_ = p.send(&handoff.Welcome{Version: handoff.Version}) // the mirror says what is wrong
		return
	}
	session, at, err := k.greet(&hello)
	if err == nil {
		err = p.send(&handoff.Welcome{Version: handoff.Version, Mark: at})
	}
	k.metrics.mirrors.Set(1)
	defer k.metrics.mirrors.Set(0)
	for err == nil {
		err = k.hear(p, session, socketOf)
	}
	k.Log.Warn("a session with the mirror has ended", "error", err)
}

func (k *keeper) hear(p *peer, session uint64, socketOf func(int) socket) error {
	m, fd, err := p.receive(new(handoff.Entry), new(handoff.Offer))
	if fd >= 0 {
		defer unix.Close(fd)
	}
	switch m := m.(type) {
	case *handoff.Entry:
		return k.extend(session, m)
	case *handoff.Offer:
		outcome := k.admit(session, m, socketOf(fd))
		k.metrics.offers.WithLabelValues(outcome).Inc()
		return p.send(&handoff.Answer{ID: m.ID, Refused: isRefusal(outcome)})
	}
	return err
}

// A peer is the mirror's end of a session.
type peer struct {
	*net.UnixConn
	message, rights []byte
}

// receive also returns the descriptor that came with a message, or -1. It gives up on a mirror that has fallen silent.
func (p *peer) receive(expected ...handoff.Message) (m handoff.Message, fd int, err error) {
	_ = p.SetDeadline(time.Now().Add(longestAlone)) // the read reports a closed connection
	n, rights, flags, _, err := p.ReadMsgUnix(p.message, p.rights)
	if err != nil {
		return nil, -1, err
	}
	fd = -1
	if all, _ := unix.ParseSocketControlMessage(p.rights[:rights]); len(all) > 0 {
		if fds, _ := unix.ParseUnixRights(&all[0]); len(fds) > 0 {
			fd = fds[0]
		}
	}
	if flags&unix.MSG_TRUNC != 0 {
		return nil, fd, errors.New("a message is too long")
	}
	m, err = handoff.Decode(p.message[:n], expected...)
	return m, fd, err
}

func (p *peer) send(m handoff.Message) error {
	_, err := p.Write(handoff.Encode(m))
	return err
}

// Check returns what would keep a keeper on a device from parking anything. It needs no privilege.
func Check(device string) error {
	link, err := udp.FindDevice(device)
	if err != nil {
		return err
	} else if r := udp.ReadRoutes(link); r.Gateway4 == nil && r.Gateway6 == nil && len(r.Unsure) == 0 {
		return fmt.Errorf("no default route uses %s, and only streams that go by one are parked", device)
	}
	return nil
}
