package main

import (
	"image/color"
	"math"
	"slices"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
	"golang.org/x/text/number"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg/draw"
)

// marks differ in shape too, for readers who cannot tell the colours apart.
var marks = []draw.GlyphStyle{
	{Color: color.RGBA{0, 114, 178, 255}, Radius: 3, Shape: draw.RingGlyph{}},
	{Color: color.RGBA{213, 94, 0, 255}, Radius: 3, Shape: draw.CrossGlyph{}},
	{Color: color.RGBA{0, 158, 115, 255}, Radius: 3, Shape: draw.SquareGlyph{}},
	{Color: color.RGBA{204, 121, 167, 255}, Radius: 3, Shape: draw.TriangleGlyph{}},
}

// margin is the factor by which each axis reaches past the runs.
const margin = 1.3

func (c chart) draw(list []series) (*plot.Plot, error) {
	plot.DefaultFont.Variant = "Sans"
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = c.title, c.across, "lag p99, in ms"
	p.Legend.Top, p.Legend.Left, p.Legend.XOffs = true, true, 6
	p.Legend.TextStyle.Font.Size = 10
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = color.Gray{225}, nil
	p.Add(grid)
	var sizes []float64
	for i, s := range list {
		runs, err := plotter.NewScatter(s.runs)
		if err != nil {
			return nil, err
		}
		line, err := plotter.NewLine(s.medians())
		if err != nil {
			return nil, err
		}
		runs.GlyphStyle = marks[i%len(marks)]
		line.Color = runs.Color
		p.Add(line, runs)
		p.Legend.Add(s.name, line, runs)
		for _, point := range line.XYs {
			sizes = append(sizes, point.X)
		}
	}
	for _, axis := range []*plot.Axis{&p.X, &p.Y} {
		axis.Scale, axis.Min, axis.Max = plot.LogScale{}, axis.Min/margin, axis.Max*margin
	}
	p.X.Tick.Marker, p.Y.Tick.Marker = ticks(sizes), ticks(roundNumbers(p.Y.Min, p.Y.Max))
	return p, nil
}

// roundNumbers returns those of 1, 2, 5, 10, 20 and so on that lie in a range.
func roundNumbers(low, high float64) (values []float64) {
	for decade := math.Pow(10, math.Floor(math.Log10(low))); decade <= high; decade *= 10 {
		for _, v := range []float64{decade, 2 * decade, 5 * decade} {
			if low <= v && v <= high {
				values = append(values, v)
			}
		}
	}
	return values
}

func ticks(values []float64) (list plot.ConstantTicks) {
	english := message.NewPrinter(language.English)
	for _, v := range slices.Compact(slices.Sorted(slices.Values(values))) {
		list = append(list, plot.Tick{Value: v, Label: english.Sprint(number.Decimal(v))})
	}
	return list
}
