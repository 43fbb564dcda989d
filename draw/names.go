package draw

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Names are entrants as a program holds them. Weights are their tickets, and may be left out.
type Names struct {
	Names   []string `json:"names"`
	Weights []uint64 `json:"weights"`
}

// List is nil if there are no names. A checker gets the same from a name on each line, or a table of name and weight.
func (n Names) List() (*List, error) {
	switch {
	case len(n.Weights) != 0 && len(n.Weights) != len(n.Names):
		return nil, fmt.Errorf("there are %d names, and %d weights", len(n.Names), len(n.Weights))
	case len(n.Names) == 0:
		return nil, nil
	case slices.ContainsFunc(n.Names, isNoLine):
		return nil, errors.New("a name is blank, or has a line break")
	case len(n.Weights) == 0:
		return ReadList(strings.NewReader(strings.Join(n.Names, "\n")), Layout{Format: Text})
	}
	rows := [][]string{{"name", "weight"}}
	for i, name := range n.Names {
		rows = append(rows, []string{name, fmt.Sprint(n.Weights[i])})
	}
	var table bytes.Buffer
	csv.NewWriter(&table).WriteAll(rows)
	return ReadList(&table, Layout{Format: CSV})
}

func isNoLine(name string) bool { return strings.TrimSpace(name) == "" || strings.Contains(name, "\n") }
