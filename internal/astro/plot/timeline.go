package plot

import (
	"cmp"
	"fmt"
	"image/color"
	"maps"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// These colours stay apart for colour-blind readers.
var (
	stageColours = []color.Color{
		color.RGBA{0x00, 0x72, 0xb2, 0xff}, color.RGBA{0xe6, 0x9f, 0x00, 0xff}, color.RGBA{0x00, 0x9e, 0x73, 0xff},
		color.RGBA{0xcc, 0x79, 0xa7, 0xff}, color.RGBA{0x56, 0xb4, 0xe9, 0xff}, color.RGBA{0xd5, 0x5e, 0x00, 0xff},
	}
	wastedColour = color.Gray{0x60}
)

// bar is one attempt at a task, in data coordinates.
type bar struct {
	x, y   span
	colour color.Color
}

type bars []bar

// Plot implements plot.Plotter.
func (b bars) Plot(c draw.Canvas, p *plot.Plot) {
	x, y := p.Transforms(&c)
	for _, bar := range b {
		const gap = 0.3 // shows where one task ends and the next begins
		box := vg.Rectangle{Min: vg.Point{X: x(bar.x.low), Y: y(bar.y.low)}, Max: vg.Point{X: max(x(bar.x.high)-gap, x(bar.x.low)+gap), Y: y(bar.y.high)}}
		c.SetColor(bar.colour)
		c.Fill(box.Path())
	}
}

// lanes gives each of a node's spans, in order of start, the lowest lane that is
// free, and returns how many lanes that takes.
func lanes(spans []api.Span) (lane []int, count int) {
	var ends []float64
	for _, s := range spans {
		i := slices.IndexFunc(ends, func(end float64) bool { return end <= s.Start })
		if i < 0 {
			i, ends = len(ends), append(ends, 0)
		}
		ends[i], lane = s.End, append(lane, i)
	}
	return lane, len(ends)
}

// Timeline draws what each node did for a job, and when.
func Timeline(job api.Job, spans []api.Span) (*Figure, error) {
	if len(spans) == 0 {
		return nil, errs.Invalid.Errorf("job %s is %s and has no record of tasks; see chirpdb job %[1]s", job.ID, job.State)
	}
	byNode, end := map[int][]api.Span{}, job.Seconds
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b api.Span) int { return cmp.Compare(a.Start, b.Start) }) {
		byNode[s.Node], end = append(byNode[s.Node], s), max(end, s.End)
	}
	f := &Figure{
		Title: fmt.Sprintf("Job %s: %s %s", job.ID, job.Request.Op, job.Request.Input),
		Caption: fmt.Sprintf("%s in %s (predicted %s); method %s, placement %s, %d nodes, %d tasks, %d redone",
			job.State, duration(end), duration(job.PredictedSeconds), job.Method, job.Placement, len(byNode), job.Tasks, job.TasksRedone),
	}
	unit, perSecond := timeUnit(end)
	height := vg.Length(min(max(14*len(byNode), 220), 560))
	p := f.add(left, bottom, right-30, bottom+height, "Time since submission ("+unit+")", "Node")

	var all bars
	var ticks plot.ConstantTicks
	legend, every := map[int]color.Color{}, len(byNode)*12/int(height)+1
	const wasted = 1 << 30 // sorts after every stage
	for row, node := range slices.Sorted(maps.Keys(byNode)) {
		if row%every == 0 {
			ticks = append(ticks, plot.Tick{Value: float64(row), Label: strconv.Itoa(node)})
		}
		lane, count := lanes(byNode[node])
		strip := span{float64(row) - 0.42, float64(row) + 0.42}
		for i, s := range byNode[node] {
			key, colour := s.Stage, stageColours[s.Stage%len(stageColours)]
			if s.Wasted {
				key, colour = wasted, wastedColour
			}
			legend[key] = colour
			all = append(all, bar{span{s.Start * perSecond, s.End * perSecond},
				span{strip.at(float64(lane[i]) / float64(count)), strip.at(float64(lane[i]+1) / float64(count))}, colour})
		}
	}
	p.Add(all)
	p.Y.Tick.Marker = ticks
	span{0, end * perSecond}.set(&p.X)
	span{-0.6, float64(len(byNode)) - 0.4}.set(&p.Y)
	p.Legend.Top, p.Legend.Left, p.Legend.XOffs, p.Legend.ThumbnailWidth, p.Legend.Padding = true, true, right-30-left+8, 10, 3
	for _, key := range slices.Sorted(maps.Keys(legend)) {
		name := fmt.Sprint("stage ", key)
		if key == wasted {
			name = "lost or outrun"
		} else if key < len(job.Stages) {
			name = job.Stages[key].Name
		}
		p.Legend.Add(name, &plotter.Polygon{Color: legend[key]})
	}
	return f, nil
}
