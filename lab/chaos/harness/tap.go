package harness

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/testkit/whole"
	"tallyglass.example/tallyglass/lab/check/history"
)

// A tap writes down what a member commits itself to, before it is sent. The
// file is outside the member's disk, so it outlasts every crash and wipe.
type tap struct {
	self    int
	witness bool // only while the genesis committee lasts, in which a peer's number is its member's
	// numberAt, if set, gives this member's number in the committee of a height.
	numberAt func(height uint64) int

	mu   sync.Mutex
	file *os.File
	seen map[history.Sent]bool // without their times
}

func openTap(path string, self int, witness bool) (*tap, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	return &tap{self: self, witness: witness, file: file, seen: map[history.Sent]bool{}}, err
}

func (t *tap) links(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
	return tapped{out, t}, func(ctx context.Context, from int, m wire.Message, size int) {
		if t.witness {
			t.note(from, m)
		}
		in(ctx, from, m, size)
	}
}

type tapped struct {
	wire.Network
	*tap
}

func (t tapped) Send(m wire.Message, to ...int) {
	t.note(t.self, m)
	t.Network.Send(m, to...)
}

var steps = map[signstate.Step]history.Message{signstate.Propose: history.Proposal, signstate.Prevote: history.Prevote, signstate.Precommit: history.Precommit}

// note takes from a message only what is its sender's own, for which the link vouches.
func (t *tap) note(sender int, m wire.Message) {
	var votes []wire.Vote
	switch m := m.(type) {
	case *wire.Vote:
		votes = []wire.Vote{*m}
	case *wire.Proposal:
		votes = []wire.Vote{m.Head}
	case *wire.Quorum:
		votes = m.Votes
	case *wire.Letters:
		for _, own := range whole.Contents(m) {
			t.note(sender, own)
		}
	case *wire.Signatures:
		// BLS signatures are unique, so two that differ are on different headers.
		t.write(history.Sent{Member: sender, Message: history.Header, Number: m.Height}, m.Signatures)
	case *wire.MakersPiece:
		t.write(history.Sent{Member: sender, Message: history.Piece, Number: m.Height}, nil)
	case *wire.RelayedPiece:
		t.note(sender, (*wire.MakersPiece)(m))
	case *wire.RevealedShares:
		for k := range len(m.Points) / curve.WideG1Size {
			t.write(history.Sent{Member: sender, Message: history.Share, Number: m.First + uint64(k)}, m.Points[k*curve.WideG1Size:][:curve.WideG1Size])
		}
	}
	for _, v := range votes {
		number := sender
		if sender == t.self && t.numberAt != nil {
			number = t.numberAt(v.Height)
		}
		if int(v.Member) == number {
			t.write(history.Sent{Member: sender, Message: steps[v.Step], Number: v.Height, Turn: int(v.Turn)}, append(v.Block.Hash[:], v.Block.Name[:]...))
		}
	}
}

func (t *tap) write(s history.Sent, content []byte) {
	s.Content = fmt.Sprintf("%.8x", sha256.Sum256(content))
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.seen[s] {
		return
	}
	t.seen[s], s.At = true, time.Now()
	line, _ := json.Marshal(s)
	// The line break comes first, so that a line cut short by a kill spoils no other.
	if _, err := t.file.Write(append([]byte("\n"), line...)); err != nil {
		panic(err) // a record with holes would pass for a clean one
	}
}

// ReadSent reads the file that [Config.Sent] named.
func ReadSent(path string) (sent []history.Sent, err error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range bytes.Lines(data) {
		var s history.Sent
		if json.Unmarshal(line, &s) == nil { // what was cut short was never sent
			sent = append(sent, s)
		}
	}
	return sent, nil
}
