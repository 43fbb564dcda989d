package mesh

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	"tallyglass.example/tallyglass/internal/chaintest"
)

func TestMessagesOfAnySizeTravelInSmallRecords(t *testing.T) {
	scenario(t, func(t *testing.T, w *wires) {
		a, b := w.member(0), w.member(1)
		settle()
		w.mu.Lock()
		w.seen.Reset()
		w.mu.Unlock()
		for _, size := range []int{recordSize - 4, recordSize - 3, MaxFastMessage, recordsPerWrite * recordSize, 600_001, 1} {
			message := make([]byte, size)
			io.ReadFull(chaintest.Random(1), message)
			if a.Send(Bulk, 1, message); !bytes.Equal((<-b.got).message, message) {
				t.Fatalf("a message of %d bytes was changed", size)
			}
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		for w.seen.Len() > 0 {
			size := int(binary.BigEndian.Uint16(w.seen.Next(5)[3:]))
			if w.seen.Next(size); 5+size > recordSize+recordOverhead {
				t.Fatalf("a record has %d bytes", size)
			}
		}
	})
}
