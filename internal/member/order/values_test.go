package order

import (
	"reflect"
	"testing"

	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/inbox"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Package inbox tests what excusing does. No disk can be made slow from here, so this looks at what was excused.
func TestNoSenderPaysForTheWriteOfAValueOrADecision(t *testing.T) {
	for name, write := range map[string]func(*height) error{
		"a value":    func(h *height) error { return h.learn([]byte("height 1 ")) },
		"a decision": func(h *height) error { return h.putCommit(new(wire.Quorum)) },
	} {
		committee := chaintest.New(1, 4, spec.Params{}).Chain.Committee(0)
		s := &Service{
			Config:    Config{Committee: committee, Heights: heightdir.Dir(t.TempDir())},
			committee: NewCommittee(committee), messages: inbox.New(account.Agreement), app: new(member), signer: new(signer),
		}
		chaintest.Must(0, write(chaintest.Must(s.enter(1))))
		if reflect.ValueOf(s.messages).Elem().FieldByName("excused").IsZero() {
			t.Errorf("the sender of %s pays for its write", name)
		}
	}
}
