// Command plot draws the figures of journal/measuring/figures-8bd4cbb.md from the CSV files in bench/results:
//
//	go run -C bench/plot .
package main

import (
	"encoding/csv"
	"fmt"
	"log"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
)

const (
	promiseMS = 20
	// ceilingMS is where an infinite wait, that of work never answered, is drawn.
	ceilingMS = 100_000
)

// A figure has one line for each value in its file's first column, and its x in the second. The
// third is a wait in milliseconds, drawn on a logarithmic scale.
type figure struct {
	name, title, x, y string
}

var figures = []figure{
	{"sizes", "Heartbeats beside size queries, by design", "clients asking for the whole keyspace's size, back to back", "heartbeat p99, worst window (ms)"},
	{"faults", "Heartbeats through nine failures", "seconds into the faults workload", "p99 of each second (ms)"},
}

func main() {
	for _, f := range figures {
		if err := f.draw(filepath.Join("..", "results", f.name+".csv"), filepath.Join("..", "..", "docs", f.name+".svg")); err != nil {
			log.Fatalf("%s: %v", f.name, err)
		}
	}
}

func (f figure) draw(from, to string) error {
	names, lines, err := readLines(from)
	if err != nil {
		return err
	}
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = f.title, f.x, f.y
	p.Y.Scale, p.Y.Tick.Marker, p.Y.Min = plot.LogScale{}, plot.TickerFunc(decades), 1
	p.Legend.Top = true
	for i, name := range names {
		line, err := plotter.NewLine(lines[name])
		if err != nil {
			return err
		}
		line.Color, line.Width = plotutil.DarkColors[i%len(plotutil.DarkColors)], vg.Points(1.5)
		p.Add(line)
		p.Legend.Add(name, line)
	}
	promise := plotter.NewFunction(func(float64) float64 { return promiseMS })
	promise.Dashes, promise.XMin, promise.XMax = plotutil.Dashes(1), p.X.Min, p.X.Max
	p.Add(promise)
	p.Legend.Add(fmt.Sprintf("%d ms", promiseMS), promise)
	// The legend gets a margin of its own, to the right of the lines.
	p.X.Max += (p.X.Max - p.X.Min) / 4
	return p.Save(8*vg.Inch, 4*vg.Inch, to)
}

func decades(_, highest float64) (ticks []plot.Tick) {
	for ms := 1; float64(ms) <= highest; ms *= 10 {
		ticks = append(ticks, plot.Tick{Value: float64(ms), Label: strconv.Itoa(ms)})
	}
	return ticks
}

// readLines returns the lines' names in the file's order, and their points. A row without a
// figure, from a run that wrote no report, has no point.
func readLines(path string) (names []string, lines map[string]plotter.XYs, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		return nil, nil, err
	}
	if len(rows) < 2 || len(rows[0]) < 3 {
		return nil, nil, fmt.Errorf("%s needs a heading, a row and three columns", path)
	}
	lines = map[string]plotter.XYs{}
	for _, row := range rows[1:] {
		if row[2] == "" {
			continue
		}
		x, err := strconv.ParseFloat(row[1], 64)
		if err != nil {
			return nil, nil, err
		}
		y, err := strconv.ParseFloat(row[2], 64)
		if err != nil {
			return nil, nil, err
		}
		if !slices.Contains(names, row[0]) {
			names = append(names, row[0])
		}
		lines[row[0]] = append(lines[row[0]], plotter.XY{X: x, Y: math.Min(y, ceilingMS)})
	}
	return names, lines, nil
}
