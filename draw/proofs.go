package draw

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"tallyglass.example/tallyglass/beacon"
)

// WriteProofs writes the [Proof] of every entrant or bet, one on each line, in the list's order.
// Each line is a whole file for [VerifyProof]. It hashes the list once, and holds no more than a page of its tree.
func (p *Plan) WriteProofs(w io.Writer, list *List) error {
	if err := p.checkProvable(list); err != nil {
		return err
	}
	plan, _ := json.Marshal(p) // its types cannot fail
	out, high := bufio.NewWriterSize(w, 1<<18), levelsOf(slices.Clone(list.tree.pages))
	var low levels
	var line, path []byte
	for position := range list.Len() {
		page, i := position/pageSize, position%pageSize
		if i == 0 {
			low = levelsOf(list.tree.appendLeaves(nil, list, page))
		}
		path = high.appendPath(low.appendPath(path[:0], i), page)
		name, _ := json.Marshal(list.Name(position))
		salt := list.tree.salt(position)
		line = fmt.Appendf(line[:0], `{"name":%s,"position":%d,"weight":%d,"salt":"%x","path":[%s],"plan":%s}`+"\n",
			name, position, list.Weight(position), salt[:], path[min(1, len(path)):], plan)
		if _, err := out.Write(line); err != nil {
			return err
		}
	}
	return out.Flush()
}

// levels has a tree's nodes below its root, from the leaves up. Each is text already, since it stands in many proofs.
type levels [][]byte

const nodeText = len(`,""`) + 2*len(beacon.Hash{})

// levelsOf overwrites the leaves.
func levelsOf(level []beacon.Hash) (all levels) {
	for ; len(level) > 1; level = halve(level) {
		text := make([]byte, 0, nodeText*len(level))
		for _, node := range level {
			text = append(hex.AppendEncode(append(text, `,"`...), node[:]), '"')
		}
		all = append(all, text)
	}
	return all
}

func (all levels) appendPath(b []byte, i int) []byte {
	for height, text := range all {
		if at := (i>>height ^ 1) * nodeText; at < len(text) {
			b = append(b, text[at:at+nodeText]...)
		}
	}
	return b
}
