package harness

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/check/history"
)

func TestALinkDelaysHoldsAndBreaks(t *testing.T) {
	path := filepath.Join(t.TempDir(), "conditions")
	synctest.Test(t, func(t *testing.T) {
		c := Fair(2)
		set := func(change func()) {
			change()
			if err := c.Save(path); err != nil {
				t.Fatal(err)
			}
			time.Sleep(Lag)
		}
		set(func() { c.Delay = time.Second })
		inner, far := net.Pipe()
		near := link{&gauge{path: path}, 0, 1, 0}.wrap(inner)
		defer near.Close()
		cross := func(from, to net.Conn) (time.Duration, error) {
			start := time.Now()
			from.Write([]byte{1})
			to.SetReadDeadline(start.Add(time.Minute))
			_, err := to.Read(make([]byte, 1))
			return time.Since(start), err
		}
		if took, err := cross(near, far); took != time.Second || err != nil {
			t.Errorf("a byte took %v: %v", took, err)
		}
		set(func() { c.Blocked[1][0] = 1 })
		if _, err := cross(far, near); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("against a block: %v", err)
		}
		if _, err := cross(near, far); err != nil {
			t.Errorf("the other way: %v", err)
		}
		set(func() { c.Resets[1]++ })
		if _, err := cross(far, near); err != io.EOF {
			t.Errorf("after a reset: %v", err)
		}
		time.Sleep(time.Minute) // for what was in flight
	})
}

type nowhere struct{ wire.Network }

func (nowhere) Send(wire.Message, ...int) {}

func TestATapKeepsWhatEachMemberSaidForItself(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sent")
	vote := func(member uint16, block byte) wire.Vote {
		position := signstate.Position{Height: 7, Step: signstate.Precommit}
		return wire.Vote{Member: member, Ballot: wire.Ballot{Position: position, Block: wire.BlockID{Name: [32]byte{block}}}}
	}
	for life := range byte(2) {
		tap := chaintest.Must(openTap(path, 1, true))
		out, in := tap.links(nowhere{}, func(context.Context, int, wire.Message, int) {})
		out.Send(new(vote(1, life)))
		out.Send(&wire.Quorum{Votes: []wire.Vote{vote(1, life), vote(2, 9)}})
		in(t.Context(), 3, &wire.Quorum{Votes: []wire.Vote{vote(2, 9), vote(3, 9)}}, 0)
		tap.file.WriteString("\n{\"member\":") // killed in the middle of a line
		tap.file.Close()
	}
	sent := chaintest.Must(ReadSent(path))
	var members []int
	for _, s := range sent {
		if members = append(members, s.Member); s.Message != history.Precommit || s.Number != 7 {
			t.Errorf("%+v", s)
		}
	}
	if !slices.Equal(members, []int{1, 3, 1, 3}) || sent[0].Content == sent[2].Content || sent[1].Content != sent[3].Content {
		t.Errorf("the record is %+v", sent)
	}
}

func TestAnUplinkIsOneQueueForAllConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const span = 5 * time.Second
		b := &bottleneck{bytesPerSecond: Uplink(8).BytesPerSecond()}
		connect := func() (near, far net.Conn) {
			inner, far := net.Pipe()
			t.Cleanup(func() { far.Close(); time.Sleep(time.Second) })
			return b.wrap(inner), far
		}
		near, far := connect()
		share := func() time.Duration {
			start := time.Now()
			go near.Write(make([]byte, 100))
			far.Read(make([]byte, 100))
			return time.Since(start)
		}
		if took := share(); took > tolerance {
			t.Errorf("on an idle uplink a share took %v", took)
		}
		got := make(chan int64)
		for range 4 {
			near, far := connect()
			go near.Write(make([]byte, 5<<20))
			go func() {
				far.SetReadDeadline(time.Now().Add(span))
				n, _ := io.Copy(io.Discard, far)
				got <- n
			}()
		}
		time.Sleep(span / 2)
		if took := share(); took < bufferTime || took > 2*bufferTime {
			t.Errorf("on a full uplink a share took %v", took)
		}
		for range 4 {
			if part := float64(<-got) / span.Seconds() / b.bytesPerSecond; part < 0.2 || part > 0.3 {
				t.Errorf("one of four connections got %.2f of the uplink", part)
			}
		}
	})
}

func TestACappedConnectionShowsItsSocket(t *testing.T) {
	listener := chaintest.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	conn := new(bottleneck).wrap(chaintest.Must(net.Dial("tcp", listener.Addr().String())))
	defer conn.Close()
	if socket, ok := conn.(syscall.Conn); !ok || chaintest.Must(socket.SyscallConn()) == nil {
		t.Error("a member cannot set the options of a capped connection")
	}
}

func TestAllColludersComeFirstWhereverTheLookaheadOutlastsThem(t *testing.T) {
	for _, c := range []struct{ members, lookaheadS, want int }{{120, 0, 39}, {120, 120, 39}, {240, 0, 39}, {240, 992, 79}, {300, 1188, 99}} {
		p := spec.Params{StartMS: 1, PeriodMS: 2000, LookaheadMS: 1000 * int64(c.lookaheadS)}
		if got := InARow(chaintest.Must(schedule.Derive(p, c.members))); got != c.want {
			t.Errorf("%+v: %d come first", c, got)
		}
	}
}
