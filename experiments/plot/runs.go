package main

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"

	"gonum.org/v1/plot/plotter"
)

// columns begin a record. Any further ones are for people.
var columns = []string{"plot", "series", "size", "lag_p99_ms"}

// A series is the runs of one version under one kind of load, as sizes and lags.
type series struct {
	name string
	runs plotter.XYs
}

// readRuns returns the series of each chart, in the order of their first rows.
// It refuses a row that cannot be drawn, so that no run is left out unseen.
func readRuns(r io.Reader) (map[string][]series, error) {
	rows, err := csv.NewReader(r).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(rows) < 2 || !slices.Equal(rows[0][:min(len(rows[0]), len(columns))], columns) {
		return nil, fmt.Errorf("want a head that begins with %q, and a row for each run", columns)
	}
	all := map[string][]series{}
	for i, row := range rows[1:] {
		plot, name := row[0], row[1]
		if _, ok := charts[plot]; !ok {
			return nil, fmt.Errorf("row %d: there is no plot called %q", i+2, plot)
		}
		size, sizeErr := positive(row[2])
		lag, lagErr := positive(row[3])
		if err := cmp.Or(sizeErr, lagErr); err != nil {
			return nil, fmt.Errorf("row %d: %w", i+2, err)
		}
		k := slices.IndexFunc(all[plot], func(s series) bool { return s.name == name })
		if k < 0 {
			k = len(all[plot])
			all[plot] = append(all[plot], series{name: name})
		}
		all[plot][k].runs = append(all[plot][k].runs, plotter.XY{X: size, Y: lag})
	}
	return all, nil
}

// positive parses a number that a logarithmic axis can show.
func positive(text string) (float64, error) {
	if v, err := strconv.ParseFloat(text, 64); err == nil && v > 0 && !math.IsInf(v, 1) {
		return v, nil
	}
	return 0, fmt.Errorf("%q is not a positive number", text)
}

// medians returns the median lag at each size, from the smallest size up.
func (s series) medians() (line plotter.XYs) {
	bySize := map[float64][]float64{}
	for _, run := range s.runs {
		bySize[run.X] = append(bySize[run.X], run.Y)
	}
	for _, size := range slices.Sorted(maps.Keys(bySize)) {
		lags := slices.Sorted(slices.Values(bySize[size]))
		line = append(line, plotter.XY{X: size, Y: (lags[(len(lags)-1)/2] + lags[len(lags)/2]) / 2})
	}
	return line
}
