package recipe

import (
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestASharedAxisIsRefusedIfItsReferenceCostsItTimes(t *testing.T) {
	// The signal lasts 1 s. DM 100 delays its band by 212 ms, and sweeps across it in 0.3 ms.
	in := signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, NChan: 1, NPol: 1, Samples: 1e6, Rate: 1e6, FreqMHz: 1400, BWMHz: 1}
	const wide, far = "0:100:50", "1e9"
	for name, c := range map[string]struct {
		args    Args
		refusal string
	}{
		"above the band":         {Args{DMRange: wide, Reference: far}, "lack 21%"},
		"below the band":         {Args{DMRange: wide, Reference: "1000"}, "lack 20%"},
		"padded":                 {Args{DMRange: wide, Reference: far, Edges: Pad}, "lack 21%"},
		"a filterbank":           {Args{DMRange: wide, Reference: far, Output: signal.Filterbank, Channels: 8}, "as a list"},
		"a twentieth":            {Args{DMRange: "75:100:25", Reference: far}, "lack 5.3%"},
		"an axis asked for":      {Args{DMs: []float64{50}, AxisDMs: []float64{0, 100}, Reference: far}, "no --axis-dm"},
		"a stretch to the end":   {Args{DMRange: wide, Reference: far, Selection: Selection{From: "0.5"}}, "a job for each DM"},
		"a stretch all DMs have": {Args{DMRange: wide, Reference: far, Selection: Selection{From: "0.2", Duration: 0.1}}, ""},
		"a list":                 {Args{DMs: []float64{0, 100}, Reference: far}, ""},
		"the band's centre":      {Args{DMRange: wide}, ""},
		"each channel":           {Args{DMRange: wide, Reference: Channel}, ""},
		"the band's edge":        {Args{DMRange: "0:100000:50000", Reference: "1400.5"}, ""},
		"near the band":          {Args{DMRange: "0:10000:5000", Reference: "1401"}, ""},
		"a narrow range":         {Args{DMRange: "99:101:1", Reference: far}, "lack 0.42%"},
		"that, as it once was":   {Args{DMRange: "99:101:1", Reference: far, Definition: faithfulDefinition}, ""},
		"wrapped":                {Args{DMRange: wide, Reference: far, Edges: Wrap}, ""},
		"a trimmed profile":      {Args{DMRange: wide, Reference: far, Output: signal.Profile, Period: 0.01, Bins: 16}, ""},
		"an earlier definition":  {Args{DMRange: wide, Reference: far, Definition: strictDefinition}, ""},
		"a search":               {Args{Op: Search, DMRange: wide, Reference: far}, ""},
	} {
		if c.args.Op == "" {
			c.args.Op = Dedisperse
		}
		_, err := Resolve(c.args, in, nil)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: got %v, want a refusal with %q, or none if that is empty", name, err, c.refusal)
		}
	}
}
