package api_test

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A block has four rounds here and a seal five pieces, so two go at a time.
func piecesOf(seal *spec.Seal) (events []string) {
	for _, piece := range spec.SealPieces(network.HeightOf(seal.Epochs[0].Header.Epoch), seal.Bytes()) {
		events = append(events, string(piece.Event()))
	}
	return events
}

func pieces(height uint64, first, end int) string {
	return strings.Join(piecesOf(network.Seal(height))[first:end], "")
}

func whole(height uint64) string { return pieces(height, 0, 5) }

// wantNow requires that exactly this has been sent since the last call. It needs a bubble.
func (s *streamer) wantNow(want ...string) *streamer {
	s.t.Helper()
	s.conn.SetReadDeadline(time.Now().Add(time.Millisecond))
	if got, _ := io.ReadAll(s.in); string(got) != strings.Join(want, "") {
		s.t.Fatalf("got\n%s\nwant\n%s", got, strings.Join(want, ""))
	}
	return s
}

func TestSealsComeBeforeTheirRoundsAndThenBetweenRounds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Seal(6)
		s.Open(4)
		time.Sleep(network.Period() / 2)
		synctest.Wait()
		head := headEvent(6, network.Newest())
		old := newStreamer(t, s.URL).open("seals=true&from=4", "1.1").wantNow(head, whole(1), whole(2), copyOf(4), whole(3), pieces(4, 0, 2))
		fresh := newStreamer(t, s.URL).open("seals=true&from=5&rank=0", "1.0").wantNow(head, whole(2), whole(3), pieces(4, 0, 2))
		early := newStreamer(t, s.URL).open("seals=true&from=500", "1.1").wantNow(head, whole(2), whole(3), pieces(4, 0, 2))
		plain := newStreamer(t, s.URL).open("rank=0&from=5", "1.1").wantNow(head)
		for i, between := range []string{pieces(4, 2, 4), pieces(4, 4, 5), "", pieces(5, 0, 2)} {
			number := uint64(5 + i)
			s.Open(number)
			for _, c := range []*streamer{old, fresh, plain} {
				c.wantNow(copyOf(number))
			}
			time.Sleep(network.Period() / 2)
			old.wantNow(between)
			fresh.wantNow(between)
			plain.wantNow()
			if i == 0 {
				early.wantNow(between)
			}
		}
		time.Sleep(network.Period() * 5 / 8) // pieces do not put a repeat off
		old.wantNow(copyOf(8))
		s.wantStatus(400, "/v1/stream?seals=true&count=3", "/v1/stream?seals=true&role=first", "/v1/stream?seals=1")
	})
}

func TestALateSealGoesOutAtOnceAndBeforeItsRounds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		c := newStreamer(t, s.URL).open("seals=true", "1.1").wantNow(headEvent(0, network.Newest()))
		s.Open(1)
		c.wantNow(whole(1), copyOf(1))
		s.Seal(2)
		c.wantNow(whole(2))
		s.Open(9)
		c.conn.SetReadDeadline(time.Now().Add(time.Millisecond))
		got, _ := io.ReadAll(c.in)
		if at := strings.Index(string(got), pieces(3, 4, 5)); at < 0 || at > strings.Index(string(got), copyOf(9)) {
			t.Errorf("got\n%s", got)
		}
	})
}

func TestANewStreamGetsTheSealThatAResumeHasLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		replaced := network.OtherFirstSeal()
		chaintest.Must(0, s.Store.PutSeals(replaced))
		synctest.Wait()
		c := newStreamer(t, s.URL).open("seals=true", "1.1").wantNow(headEvent(1, network.Newest()), strings.Join(piecesOf(replaced), ""))
		chaintest.Must(0, s.Store.PutSeals(network.Seal(2)))
		c.wantNow(whole(2))
		late := newStreamer(t, s.URL).open("seals=true", "1.1").wantNow(headEvent(2, network.Newest()))
		chaintest.Must(0, s.Store.PutSeals(network.Seal(1)))
		late.wantNow(whole(1), whole(2))
		s.Open(1)
		late.wantNow(copyOf(1))
	})
}

func TestOnlyAStreamThatIsCaughtUpIsOfferedForParking(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		offers := make(chan spec.StreamPosition, 9)
		s := start(t, func(c *api.Config) {
			c.Park = func(_ *httpd.Conn, rank uint8, at spec.StreamPosition) bool {
				offers <- at
				return rank == 3
			}
		})
		s.Seal(2)
		s.Open(2)
		synctest.Wait()
		newStreamer(t, s.URL).open("seals=true&from=4&rank=3", "1.1")
		newStreamer(t, s.URL).open("from=3&rank=3", "1.1")
		newStreamer(t, s.URL).open("seals=true&from=1&rank=3", "1.1").
			wantRest(headEvent(2, network.Newest()) + whole(1) + whole(2) + copyOf(1) + copyOf(2))
		want := spec.StreamPosition{Round: 2, Piece: spec.PiecePlace{Height: 3}, Committee: network.Newest().ID()}
		if got := <-offers; got != want || len(offers) > 0 {
			t.Errorf("it offered %+v, and %d more", got, len(offers))
		}
	})
}

// Whoever parks a stream goes on with the pieces of another that is at the same position.
func TestStreamsWithPartsOfTwoSealsAtOneHeightAreAtTwoPositions(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		offers := make(chan spec.StreamPosition, 9)
		s := start(t, func(c *api.Config) {
			c.Park = func(_ *httpd.Conn, _ uint8, at spec.StreamPosition) bool { offers <- at; return true }
		})
		s.Seal(3)
		chaintest.Must(0, s.Store.PutSeals(network.OtherSeal(4)))
		s.Open(4)
		time.Sleep(network.Period() / 2)
		for _, seal := range []*spec.Seal{network.OtherSeal(4), network.Seal(4)} {
			synctest.Wait()
			c := newStreamer(t, s.URL).open("seals=true", "1.1")
			got, _ := io.ReadAll(c.in)
			want := spec.StreamPosition{Round: 4, Piece: spec.PiecePlace{Height: 4, Index: 2}, Committee: network.Newest().ID()}
			for _, event := range piecesOf(seal)[:2] {
				want.Pieces = spec.HashPieces(want.Pieces, []byte(event))
			}
			if at := <-offers; at != want || !strings.HasSuffix(string(got), strings.Join(piecesOf(seal)[:2], "")) {
				t.Errorf("it offered %+v, after\n%s", at, got)
			}
			chaintest.Must(0, s.Store.PutSeals(network.Seal(5)))
			chaintest.Must(0, s.Store.PutSeals(network.Seal(4)))
		}
	})
}
