package parked

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"sync"

	"tallyglass.example/tallyglass/internal/spec"
)

// ErrWrong marks what a stream must never bring.
var ErrWrong = errors.New("a stream is wrong")

// A Name is that of a round's copy, or of a seal's piece.
type Name struct {
	Round uint64
	Piece spec.PiecePlace
}

// A Book holds the first text that came for each name. It is safe for concurrent use.
type Book struct{ texts sync.Map }

func (b *Book) note(name Name, event []byte) error {
	first, known := b.texts.Load(name)
	if !known {
		first, _ = b.texts.LoadOrStore(name, string(event))
	}
	if first.(string) != string(event) {
		return fmt.Errorf("%w: it has %q, and another %q", ErrWrong, event, first)
	}
	return nil
}

// Texts returns a copy of its contents.
func (b *Book) Texts() map[Name]string {
	return maps.Collect(func(yield func(Name, string) bool) {
		b.texts.Range(func(name, text any) bool { return yield(name.(Name), text.(string)) })
	})
}

// A Reader follows streams with seals, and checks that nothing is left out, and that all agrees with a book.
type Reader struct {
	Book    *Book
	Round   uint64                         // the newest that it has
	OnEvent func(round uint64, isNew bool) // round is 0 for any event but a copy

	piece spec.PiecePlace // the next
}

// Follow asks for the stream that goes on after Round, and reads until that fails.
func (r *Reader) Follow(conn io.ReadWriter, rank int) error {
	target := fmt.Sprint("/v1/stream?seals=true&rank=", rank)
	if r.Round > 0 {
		target += fmt.Sprint("&from=", r.Round+1)
	}
	if _, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: mirror\r\n\r\n", target); err != nil {
		return err
	}
	in := bufio.NewReaderSize(conn, 512)
	answer, err := http.ReadResponse(in, nil)
	if err != nil {
		return err
	} else if answer.StatusCode != http.StatusOK {
		return errors.New(answer.Status)
	}
	return r.Read(in)
}

// Read takes a stream's body, until that fails.
func (r *Reader) Read(in *bufio.Reader) error {
	r.piece = spec.PiecePlace{}
	for event := []byte(nil); ; {
		line, err := in.ReadSlice('\n')
		if err != nil {
			return err
		} else if event = append(event, line...); len(line) > 1 {
			continue
		} else if err := r.take(event); err != nil {
			return err
		}
		event = event[:0]
	}
}

func (r *Reader) take(event []byte) error {
	first, data, _ := bytes.Cut(bytes.TrimSuffix(event, []byte("\n\n")), []byte("\ndata: "))
	id, isCopy := bytes.CutPrefix(first, []byte("id: "))
	switch {
	case isCopy:
		c, err := spec.ParseCopy(id, data)
		isNew := c.Number > r.Round
		if err != nil || (r.Round > 0 && c.Number > r.Round+1) {
			return fmt.Errorf("%w: %q follows round %d", ErrWrong, event, r.Round)
		}
		r.Round = max(r.Round, c.Number)
		r.OnEvent(c.Number, isNew)
		return r.Book.note(Name{Round: c.Number}, event)
	case string(first) == "event: "+spec.SealEvent:
		piece, err := spec.ParseSealPiece(data)
		place := spec.PiecePlace{Height: piece.Height, Index: piece.Index}
		if err != nil || (r.piece.Height > 0 && place != r.piece) {
			return fmt.Errorf("%w: %q comes in place of piece %v", ErrWrong, event, r.piece)
		}
		r.piece = piece.Next()
		r.OnEvent(0, true)
		return r.Book.note(Name{Piece: place}, event)
	case string(first) != "event: "+spec.HeadEvent && string(first) != "retry: 1000":
		return fmt.Errorf("%w: it has %q", ErrWrong, event)
	}
	return nil
}
