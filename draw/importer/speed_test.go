package importer

import (
	"fmt"
	"testing"

	"tallyglass.example/tallyglass/draw"
)

func BenchmarkAMillionRows(b *testing.B) {
	text, table := []byte{}, []byte("name,weight\n")
	for i := range 1_000_000 {
		text = fmt.Appendf(text, "Entrant-%d\n", i)
		table = fmt.Appendf(table, "%s %d,%d\n", []string{"Ann Lee", "Bo Wu", "Cy Rao", "Zoë Müller"}[i%4], i, 1+i*7919%13)
	}
	for _, source := range []Source{{"a.txt", text}, {"a.csv", table}} {
		b.Run(source.Name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if r := must(Import(source, Answers{}, draw.Rules{})); len(r.Entrants) != 1_000_000 {
					b.Fatal(outcome(r))
				}
			}
		})
	}
}
