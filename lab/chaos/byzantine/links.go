package byzantine

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member/peer/mesh"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/tlstest"
)

// costlyQuestions returns a function that lists every question with a large answer, and
// calls making for a member that is about to make a block. The askers know no other messages.
func costlyQuestions(t *traitor, making func(member int)) func() []wire.Message {
	var vote wire.Vote
	nobody := make([]byte, (t.Members+7)/8)
	onHear(t, func(_ int, v *wire.Vote) { vote = *v })
	onHear(t, func(from int, _ *wire.WantDealings) { making(from) })
	return func() []wire.Message {
		return []wire.Message{
			&wire.WantHistory{Part: history.Blocks, First: 1, End: 2},
			&wire.WantRounds{First: 1},
			&wire.WantDealings{Height: t.deciding()},
			&wire.WantBlock{Height: t.deciding(), Header: t.header(t.deciding())},
			&wire.Progress{Height: vote.Height, Turn: vote.Turn, HasValue: true, Prevotes: nobody, Precommits: nobody},
			&wire.Poll{},
		}
	}
}

// askers try to fill uplinks with answers: the targets' all the time, and
// those of the last few members that began to make a block.
func askers(t *traitor) { keepAsking(t, func(wire.Message) bool { return false }) }

func keepAsking(t *traitor, leaveOut func(question wire.Message) bool) {
	const remembered = 4
	var makers []int
	questions := costlyQuestions(t, func(member int) {
		if !slices.Contains(makers, member) && !slices.Contains(t.targets(), member) {
			makers = append(makers[max(0, len(makers)+1-remembered):], member)
		}
	})
	repeats := 1 + 64/t.Members // small committees have small answers
	t.every(40*time.Millisecond, func() {
		for _, question := range slices.Repeat(slices.DeleteFunc(questions(), leaveOut), repeats) {
			t.net.Send(question, slices.Concat(makers, t.targets())...)
		}
	})
}

// patientAskers are askers whose maker does not ask for history. That is the one question on the lane
// which its block takes too, so the block would wait behind it, and get a voucher only by luck.
func patientAskers(t *traitor) {
	keepAsking(t, func(question wire.Message) bool {
		_, bulk := question.(*wire.WantHistory)
		return bulk && t.rank() == 0
	})
}

// keyUpdates takes over the traitor's links to the targets, and sends as many TLS
// key updates as they will take. It connects again at once whenever it is dropped.
// The targets must have higher numbers than the colluders, who then do the dialling.
func keyUpdates(t *traitor) {
	dial := t.config.Dial
	t.config.Dial = func(ctx context.Context, name string) (net.Conn, error) {
		member, _ := t.chain.Committee(0).Find(name)
		if time.Now().After(t.Due(Onset)) && slices.Contains(t.targets(), member) {
			return nil, errors.New("the link is in other use")
		}
		return dial(ctx, name)
	}
	for _, target := range t.targets() {
		for _, lane := range []mesh.Lane{mesh.Fast, mesh.Bulk} {
			go func() {
				for wait := time.Until(t.Due(Onset)); delay.Sleep(t.ctx, wait); wait = 10 * time.Millisecond {
					if conn, err := dial(t.ctx, t.chain.Members[target].Name); err == nil {
						t.updateKeys(conn, lane)
					}
				}
			}()
		}
	}
}

// updateKeys sends a share, one byte after every 15 key updates, until conn fails.
// crypto/tls would refuse many more in a row.
func (t *traitor) updateKeys(conn net.Conn, lane mesh.Lane) {
	defer conn.Close()
	stream, err := tlstest.Client(conn, t.config.Keys.Link, mesh.Protocol(t.chain, lane))
	if err != nil {
		return
	}
	go io.Copy(io.Discard, conn)
	share := wire.Encode(&wire.RevealedShares{})
	frame := append(binary.BigEndian.AppendUint32(nil, uint32(len(share))), share...)
	for t.ctx.Err() == nil {
		for _, b := range frame {
			for range 15 {
				stream.UpdateKey()
			}
			stream.Record(tlstest.Data, []byte{b}, 0)
		}
		if _, err := conn.Write(stream.Take()); err != nil {
			return
		}
		t.locked(func() { t.deeds.note("RevealedShares") })
	}
}
