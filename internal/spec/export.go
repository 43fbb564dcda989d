package spec

import (
	"bytes"
	"fmt"
)

// An export is a run of tiles as plain files. These are its files' names, below /chains/HASH/v1/.
const (
	InfoFile    = "info"
	LineageFile = "lineage"
	IndexFile   = "export"
)

// TileFile returns the name of a tile's file.
func TileFile(number uint64) string { return fmt.Sprint("tiles/", number) }

// ClaimsFile names the claims of a tile's blocks, which only some exports have.
func ClaimsFile(number uint64) string { return fmt.Sprint("claims/", number) }

// HandoverFile returns the name of the file that has a handover with its changes.
func HandoverFile(number uint64) string { return fmt.Sprint("handovers/", number) }

// An Index says which tiles and handovers an export holds. Nobody signs it.
type Index struct {
	FirstTile uint64 `json:"first_tile"`
	LastTile  uint64 `json:"last_tile"`
	Handovers uint64 `json:"handovers"`
}

// MaxIndexSize bounds an index's JSON.
const MaxIndexSize = 128

// JSON returns the index's only form.
func (x Index) JSON() []byte { return render(x) }

// ParseIndex decodes an index.
func (p Params) ParseIndex(data []byte) (x Index, err error) {
	if err := parseJSON("index", data, &x); err != nil {
		return x, err
	} else if !bytes.Equal(x.JSON(), data) || x.FirstTile > x.LastTile || x.LastTile > p.TileOf(p.LastRound()) {
		return x, malformed("index", "no export has such an index")
	}
	return x, nil
}

// RoundsOf returns the first and last round of an export.
func (p Params) RoundsOf(x Index) (first, last uint64) {
	size := uint64(p.RoundsPerTile())
	return x.FirstTile*size + 1, (x.LastTile + 1) * size
}

// ExportedLineage returns an export's answer to every request for the lineage, which is so many brief handovers.
// An export is always behind, so its total must confirm nothing in a hearing. The empty pin sees to that.
func (c *Chain) ExportedLineage(count uint64) []byte {
	return ExportedPage(c.Handovers(1)[:count], count)
}

// ExportedPage returns some of an export's handovers in the form of [Chain.ExportedLineage].
func ExportedPage(handovers []*Handover, total uint64) []byte {
	l := Lineage{Total: total, Pins: []Hex{{}}}
	for _, h := range handovers {
		l.Handovers = append(l.Handovers, h.Brief())
	}
	return l.JSON()
}
