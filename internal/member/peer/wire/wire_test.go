package wire

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/sys/version"
)

var vote = Vote{Ballot{signstate.Position{Height: 7, Turn: 3, Step: signstate.Prevote}, BlockID{[32]byte{1}, [32]byte{2}}}, 300, [64]byte{3}}

var nothing = Vote{Ballot{Position: vote.Position}, 301, [64]byte{4}}

var mark = signstate.Mark{Number: 7, Nonce: [16]byte{8}}

var samples = []Message{
	&RevealedShares{1, []byte{2}}, &WantRounds{1 << 60}, &Openings{1, []byte{2}},
	&WantShares{1}, &Opened{1, [48]byte{2}, []byte{3}},
	&WantDealings{1}, &Dealings{1, []byte{2}}, &Signatures{1, []byte{2}},
	&HeightClaim{1, 2, true}, &WantHistory{history.Shares, 11, 12}, &History{history.Want{Part: history.Blocks, First: 11, End: 12}, 13, []byte{4}}, &Newest{[]byte{1}},
	&Offer{1, []byte{2}, Assent{}}, &Candidate{1, []byte{2}}, &Checked{1, [32]byte{2}, Token{3}}, &Roll{1, [32]byte{2}, []byte{3}},
	&Vouch{1, [32]byte{2}, [48]byte{3}}, &WantBlock{1, [32]byte{2}}, &Block{1, []byte{2}},
	&Value{1, []byte{2}}, &vote, &Quorum{[]Vote{vote, vote, nothing}, []byte{4}}, &Proposal{vote, []byte{2}},
	&Progress{1, true, 2, false, 3, []byte{4}, []byte{5}},
	&WantLineage{1}, &Lineage{1, [][]byte{{2}, {3}}}, &Request{[]byte{1}},
	&WantAddress{[]byte{1}, [32]byte{2}}, &Address{[]byte{1}, []byte{2}, [32]byte{3}, 4, [32]byte{5}, [64]byte{6}},
	&WantWord{4, []uint64{1, 2}}, &Word{4, [32]byte{1}, [][]byte{{2, 3}}},
	&WantChallenge{[32]byte{1}}, &Challenge{[32]byte{1}, 2, [32]byte{3}}, &Presence{Challenge{[32]byte{1}, 2, [32]byte{3}}, [64]byte{4}},
	&Poll{[16]byte{1}, mark}, &PollReply{[16]byte{1}, []Vote{vote}, true, 2, 4, 5, true, [64]byte{3}, [64]byte{6}, mark, 0},
	&Intent{1, [64]byte{2}, []byte{3}, mark}, &Witnessed{1, mark},
	&Errand{1, [64]byte{2}, []byte{3}, mark}, &CarriedIntent{1, 2, [64]byte{3}, mark}, &Testimony{1, 2, 3, [64]byte{4}, mark},
	&WantPieces{1}, &LongRoll{1, [32]byte{2}, []byte{3}},
	&Letters{1, []byte{2}, []Letter{{3, 4, []byte{5}, [16]byte{6}}, {7, 8, []byte{5}, [16]byte{9}}}},
	&Parcel{1, []byte{2}, []Letter{{3, 4, []byte{5}, [16]byte{6}}, {7, 8, []byte{9}, [16]byte{10}}}},
	&QuorumPiece{1, 2, 3, Piece{4, 5, 6, []byte{7}, []byte{8}}}, &HasBundle{1, 2, 3},
	&MakersPiece{1, Piece{2, 3, 4, []byte{5}, []byte{6}}}, &RelayedPiece{1, Piece{2, 3, 4, []byte{5}, []byte{6}}},
	&Heartbeat{1, 2, 3, true, Condition{5, 6, true, false, true, false, 0, stance}, []byte{4}},
	&EarlyShare{1, [32]byte{2}, [96]byte{3}}, &HeldParts{1, true, 2, []byte{3}}, &MaskPart{1, 2, []byte{3}, []byte{4}},
	&WantSignatures{true, []byte{1}}, &SlipSignatures{[]SlipSignature{{[32]byte{1}, [48]byte{2}}}},
}

var stance = version.Stance{Oldest: 7, Newest: 8, Limit: 9, Switch: version.Switch{Protocol: 10, From: 11}}

// longSamples have the fields that a message may lack.
var longSamples = []Message{
	&Offer{1, []byte{2}, Assent{3, [48]byte{4}}},
	&PollReply{[16]byte{1}, []Vote{vote}, true, 2, 4, 5, true, [64]byte{3}, [64]byte{6}, mark, 7},
	&Heartbeat{1, 2, 3, true, Condition{5, 6, true, false, true, false, 12, stance}, []byte{4}},
}

func TestEveryKindSurvivesFieldsOfALaterReleaseAndNothingShorterDoes(t *testing.T) {
	if len(samples) != len(kinds)-1 {
		t.Fatal("a kind of message has no sample")
	}
	for _, m := range samples {
		data := Encode(m)
		if got, err := Parse(data); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%T came back as %+v, %v", m, got, err)
		}
		for size := range len(data) {
			if _, err := Parse(data[:size]); err == nil {
				t.Errorf("%T cut to %d bytes was accepted", m, size)
			}
		}
		if _, err := Parse(append([]byte{byte(len(kinds))}, data...)); !errors.Is(err, ErrUnknown) {
			t.Errorf("a later kind gave %v", err)
		}
		for _, long := range longSamples {
			if reflect.TypeOf(long) == reflect.TypeOf(m) {
				m = long
			}
		}
		whole := Encode(m)
		for size := len(data) + 1; size < len(whole); size++ {
			if _, err := Parse(whole[:size]); err == nil {
				t.Errorf("%T cut to %d bytes was accepted", m, size)
			}
		}
		for _, later := range [][]byte{nil, {0}, {1, 2, 3}} {
			if got, err := Parse(append(whole, later...)); err != nil || !reflect.DeepEqual(got, m) {
				t.Errorf("%T followed by %v came back as %+v, %v", m, later, got, err)
			}
		}
	}
}

func TestAMessageDoesNotKeepItsPaddingInMemory(t *testing.T) {
	data := append(Encode(&Signatures{1, []byte{2}}), make([]byte, 1<<20)...)
	m, _ := Parse(data)
	if clear(data); m.(*Signatures).Signatures[0] != 2 {
		t.Error("the message refers to the padded bytes")
	}
}

func FuzzOneEncoding(f *testing.F) {
	for _, m := range samples {
		f.Add(Encode(m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := Parse(data); err == nil && !bytes.HasPrefix(data, Encode(m)) {
			t.Errorf("%x is a second encoding of %+v", data, m)
		}
	})
}
