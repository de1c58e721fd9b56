package method

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/search"
)

// searchProgram returns the method's program for a search's filterbank, with the search after it.
func (m *Method) searchProgram(r *recipe.Recipe, shape flow.Shape) (flow.Program, error) {
	if m.AllToAll {
		return nil, errs.Invalid.Errorf("a search takes its power in order of time, which a transpose does not give: use --method %s", Subbands)
	}
	var own flow.Program // the method's, before Program wraps it
	noting := Method{New: func(r *recipe.Recipe, shape flow.Shape) (_ flow.Program, err error) {
		own, err = m.New(r, shape)
		return own, err
	}}
	filterbank, err := noting.Program(r.Search.Filterbank, shape)
	if err != nil {
		return nil, err
	}
	return search.New(r, shape, filterbank, own.(interface{ Regions() detect.Regions }).Regions())
}
