// Package method is the registry of the ways to compute a job. The planner and
// the workers know methods only through it.
package method

import (
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fill"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method/fine"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method/subbands"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method/transpose"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/view"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/zap"
)

// The methods' names, as users give them.
const (
	Subbands  = "subbands"
	Transpose = "transpose"
)

// Method is one way to cut a job into tasks.
type Method struct {
	Name string
	// Alias is another name that users may give.
	Alias string
	// AllToAll says that each task of some stage needs tiles from all of the job's nodes.
	AllToAll bool
	// New returns the program for a recipe, or an errs.Invalid error that says why
	// this method cannot compute it.
	New func(*recipe.Recipe, flow.Shape) (flow.Program, error)
}

// All lists the methods. Of two that cost the same, the planner takes the first.
var All = []Method{
	{Name: Subbands, Alias: "blocks", New: newSubbands},
	{Name: Transpose, AllToAll: true, New: transpose.New},
}

// Program returns the method's program for a recipe, with all that no method knows of: fill, the view,
// interference, the check of amplitudes and the input's weights.
func (m *Method) Program(r *recipe.Recipe, shape flow.Shape) (flow.Program, error) {
	if r.Search != nil {
		return m.searchProgram(r, shape)
	}
	return weight.Carrying(r, shape, func(shape flow.Shape) (flow.Program, error) {
		viewed := func(shape flow.Shape) (flow.Program, error) {
			return view.Program(r.View, shape, func(shape flow.Shape) (flow.Program, error) { return zap.Program(r, shape, m.New) })
		}
		derotated := func(shape flow.Shape) (flow.Program, error) { return view.Derotated(r.Derotation, shape, viewed) }
		program, err := fill.Program(r, shape, func(shape flow.Shape) (flow.Program, error) {
			program, err := view.Convolved(r.Convolution, shape, derotated)
			if err != nil {
				return nil, err
			}
			return view.Silenced(program, r), nil
		})
		if err != nil {
			return nil, err
		}
		return detect.CountingCleared(proof.WithAmplitudes(program, r), r), nil
	})
}

// AnyWidth reports whether all the kernels of one fft.Family give a recipe's results the same bits. That holds unless
// power is summed: to detect it, to find interference, or to choose how to narrow a band or to code a block.
func AnyWidth(r *recipe.Recipe) bool {
	return r.Search == nil && r.Results[0].Detection == nil && r.Zap == nil &&
		(r.View == nil || r.View.Narrowing == nil) && r.Args.Form() == packed.Default
}

// newSubbands picks between the programs for plain taps, for finer channels and for voltages.
func newSubbands(r *recipe.Recipe, shape flow.Shape) (flow.Program, error) {
	switch d := r.Results[0].Detection; {
	case d == nil && r.Convolution != nil && len(r.Args.DMs) == 0:
		return newCopying(r, shape)
	case d != nil && d.Frame > 1:
		return fine.New(r, shape)
	}
	return subbands.New(r, shape)
}

// Named returns the method with a name or alias.
func Named(name string) (*Method, error) {
	if i := slices.IndexFunc(All, func(m Method) bool { return name != "" && (name == m.Name || name == m.Alias) }); i >= 0 {
		return &All[i], nil
	}
	var names []string
	for _, m := range All {
		names = append(names, m.Name)
	}
	return nil, errs.Invalid.Errorf("there is no method %q; use auto, %s", name, strings.Join(names, " or "))
}
