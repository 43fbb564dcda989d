// Command plot draws the lag of recorded runs as SVG, against clients and against members.
//
//	go run -C experiments ./plot ../journal/results/side-by-side.csv ../journal/results
//
// Every run is a mark, and a line joins the medians of each series.
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"

	"gonum.org/v1/plot/vg"
)

// A chart is one picture.
type chart struct{ title, across string }

// charts are keyed by the record's first column, which also names their files.
var charts = map[string]chart{
	"clients": {"Lag against clients, with 120 members", "waiting clients"},
	"members": {"Lag against members, with no load", "members"},
}

func main() {
	log.SetFlags(0)
	if len(os.Args) != 3 {
		log.Fatal("usage: plot RUNS.csv FOLDER")
	}
	if err := drawAll(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func drawAll(record, folder string) error {
	file, err := os.Open(record)
	if err != nil {
		return err
	}
	defer file.Close()
	all, err := readRuns(file)
	if err != nil {
		return fmt.Errorf("%s: %w", record, err)
	}
	for name, list := range all {
		p, err := charts[name].draw(list)
		if err != nil {
			return err
		}
		if err := p.Save(18*vg.Centimeter, 10*vg.Centimeter, filepath.Join(folder, "lag-"+name+".svg")); err != nil {
			return err
		}
	}
	return nil
}
