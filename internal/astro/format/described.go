package format

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// npyComment follows the dictionary in an exported .npy header, where NumPy passes over it.
const npyComment = " # chirpdb "

// description is what an array needs beside it, to be the same signal when it is stored again.
type description struct {
	Kind        signal.Kind          `json:"kind"`
	FreqMHz     float64              `json:"freq_mhz"`
	BWMHz       float64              `json:"bw_mhz"`
	Rate        float64              `json:"sample_rate_hz"`
	Start       signal.Time          `json:"start"`
	Dedispersed *signal.Dedispersion `json:"dedispersed,omitempty"`
	Bins        int                  `json:"bins,omitempty"`
	Folded      float64              `json:"folded_seconds,omitempty"`
	// Weighted marks a filterbank or profile whose weights are in a file beside it.
	Weighted bool `json:"weighted,omitempty"`
	// LacksWeights marks a spectrum whose inverse would be wrong without the weights that it kept.
	LacksWeights bool `json:"lacks_weights,omitempty"`
	// LacksBins marks a part of a spectrum, whose bins would be taken to fill the band.
	LacksBins bool `json:"lacks_bins,omitempty"`
	// MidTurn marks a part of a profile whose first bin would be taken for phase 0, and is not.
	MidTurn bool `json:"mid_turn,omitempty"`
	// LacksGaps marks voltages whose gaps have no known place.
	LacksGaps bool `json:"lacks_gaps,omitempty"`
	// Levels are those of 2-bit voltages, which are stored as such again.
	Levels []float32 `json:"levels,omitempty"`
	// Project, PublicFrom and Cluster are as in api.Signal's ExportedHeader.
	Project    string `json:"project,omitempty"`
	PublicFrom string `json:"public_from,omitempty"`
	Cluster    string `json:"cluster,omitempty"`
	// Header has as many of the signal's keys as NumPy allows.
	Header map[string]string `json:"header,omitempty"`
}

// meaningKeys are the keys of a header that say what the numbers are, and what was observed.
var meaningKeys = append([]string{
	"SOURCE", "TELESCOPE", "STATE", "FD_POLN", "BASIS", "FD_HAND", "OS_FACTOR", signal.SkySignKey, signal.DetectedKey,
	signal.RemovedRMKey, signal.RemovedGainKey, signal.RemovedPhaseKey, signal.RemovedDelayKey,
}, signal.PositionKeys...)

const lacksWeights = "this is the spectrum of power with weights, which the array lacks; copy the signal with `chirpdb dump` and `load`"

// headerForNPY returns a header's meaningKeys, and the shortest of its others while there is room. It also names the rest.
func headerForNPY(header map[string]string) (kept map[string]string, left []string) {
	const longestMeaning = 100
	room := 7000 // NumPy refuses a file whose own header, which has all the description, is over 10,000 bytes
	size := func(key string) int {
		text, _ := json.Marshal(map[string]string{key: header[key]}) // text always encodes
		return len(text)
	}
	kept = map[string]string{}
	for _, key := range slices.SortedFunc(maps.Keys(header), func(a, b string) int { return cmp.Or(size(a)-size(b), cmp.Compare(a, b)) }) {
		if room -= size(key); room >= 0 || slices.Contains(meaningKeys, key) && size(key) <= longestMeaning {
			kept[key] = header[key]
		} else {
			left = append(left, key)
		}
	}
	return kept, left
}

// describeNPY completes a description from a signal's own.
func describeNPY(m signal.Meta, d description) (string, error) {
	d.Kind, d.FreqMHz, d.BWMHz, d.Rate, d.Start, d.Dedispersed, d.Bins, d.Folded = m.Kind, m.FreqMHz, m.BWMHz, m.Rate, m.Start, m.Dedispersed, m.Bins, m.Folded
	d.Project, d.PublicFrom, d.Cluster = m.Header[api.ProjectKey], m.Header[api.PublicFromKey], m.Header[api.ClusterKey]
	text, err := json.Marshal(d)
	return npyComment + string(text), err
}

// exportedNPY reports whether there is a file at path that an export wrote.
func exportedNPY(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	in, err := openInput(path)
	if err != nil {
		return false
	}
	defer in.close()
	head, err := in.head(256)
	return err == nil && bytes.HasPrefix(head, []byte(npyMagic)) && bytes.Contains(head, []byte(npyComment))
}

// readDescription takes what describeNPY put in a header, if anything.
func (n *npyReader) readDescription(header []byte) error {
	_, text, found := bytes.Cut(header, []byte(npyComment))
	if !found {
		return nil
	}
	var d description
	if err := json.Unmarshal(text, &d); err != nil {
		return n.errorf("the description in the .npy header is damaged (%v); export the signal again", err)
	}
	if d.LacksWeights {
		return n.errorf(lacksWeights)
	}
	if d.LacksGaps {
		return n.errorf("an earlier definition's filter moved this signal's gaps to places that are not known; run the filter again, and export that")
	}
	if d.LacksBins {
		return n.errorf("this is a part of a spectrum, whose bins would get the wrong frequencies; export all of it")
	}
	if d.MidTurn {
		return n.errorf("this part of a profile begins in mid-turn, so its bins would get the wrong phases; export it with --from, or a multiple of %d for --start", d.Bins)
	}
	m := n.meta
	n.weighted, n.levels = d.Weighted, d.Levels
	m.Kind, m.FreqMHz, m.BWMHz, m.Rate, m.Start, m.Dedispersed, m.Bins = d.Kind, d.FreqMHz, d.BWMHz, d.Rate, d.Start, d.Dedispersed, d.Bins
	if m.Folded, m.Header = d.Folded, d.Header; d.Project != "" {
		m.Header = map[string]string{api.ProjectKey: d.Project, api.PublicFromKey: d.PublicFrom}
		if d.Cluster != "" {
			m.Header[api.ClusterKey] = d.Cluster
		}
		maps.Copy(m.Header, d.Header)
	}
	return nil
}

// npyGaps begins the list of gaps that follows an exported array, if it has any. NumPy does not read so far.
const npyGaps = "\n# chirpdb gaps "

// npyAlternate follows that if any gap is Alternate, so that a reader which lacks those refuses the list.
const npyAlternate = "v2 "

func listGaps(f *filling) ([]byte, error) {
	if len(f.gaps) == 0 {
		return nil, nil
	}
	text, err := json.Marshal(f.gaps)
	if signal.AnyAlternate(f.gaps) {
		text = append([]byte(npyAlternate), text...)
	}
	return append([]byte(npyGaps), text...), err
}

// readGaps takes what listGaps put after the array, if anything.
func (n *npyReader) readGaps() error {
	if n.pipe || n.length > n.input.size/n.stepBytes() {
		return nil
	}
	end := n.headerSize + n.length*n.stepBytes()
	mark, err := n.peek(end, int64(len(npyGaps+npyAlternate)))
	rest, found := bytes.CutPrefix(mark, []byte(npyGaps))
	if err != nil || !found {
		return err
	}
	end += int64(len(npyGaps))
	if string(rest) == npyAlternate {
		end += int64(len(npyAlternate))
	}
	if err := json.NewDecoder(io.NewSectionReader(n.file, end, n.input.size-end)).Decode(&n.gaps); err != nil {
		return n.errorf("the list of gaps after the array is damaged (%v); export the signal again", err)
	}
	if needWeights(n.gaps) { // an earlier release's file has no LacksWeights
		return n.errorf(lacksWeights)
	}
	return nil
}

// mostBatchSamples returns the longest batches that have room for their gaps, or 0 if any have.
// The Python client's ingest.py has the same rule.
func mostBatchSamples(gaps []signal.Gap, samples int64) int64 {
	if len(gaps) <= api.MaxBatchGaps {
		return 0
	}
	var firsts, lasts []int64
	for _, g := range gaps { // the batches at the ends take those that lie beyond
		firsts, lasts = append(firsts, min(max(g.From, 0), samples-1)), append(lasts, min(max(g.To-1, 0), samples-1))
	}
	slices.Sort(firsts)
	slices.Sort(lasts)
	// A batch is too full if over MaxBatchGaps more gaps have begun by its end than had ended before it.
	fits := func(size int64) bool {
		for i, first := range firsts[api.MaxBatchGaps:] {
			if first/size <= lasts[i]/size {
				return false
			}
		}
		return true
	}
	size := int64(1)
	for fits(2 * size) {
		size *= 2
	}
	return size
}

// needWeights reports whether some gaps mean nothing without their signal's stored weights.
func needWeights(gaps []signal.Gap) bool {
	return slices.ContainsFunc(gaps, func(g signal.Gap) bool { return g.Weighed })
}

// TakeDedispersion moves the keys that record a dedispersion from a header to m.Dedispersed, where jobs look. One with no value undoes its part.
func TakeDedispersion(m *signal.Meta) error {
	f := &fields{values: m.Header}
	f.undoDedispersion(m)
	taken := f.has(keyDM) || m.Dedispersed != nil
	if taken {
		m.Dedispersed = f.dedispersion(*m)
	}
	if f.err != nil {
		return errs.Invalid.Errorf("%w", f.err)
	}
	m.Header = maps.Clone(m.Header)
	maps.DeleteFunc(m.Header, func(key, _ string) bool { return slices.Contains(dedispersionKeys, key) && (taken || !f.has(key)) })
	return nil
}

// usualDedispersion has the reference and constant that a job would have used.
func usualDedispersion(m signal.Meta) *signal.Dedispersion {
	return &signal.Dedispersion{ReferenceMHz: m.FreqMHz, Constant: recipe.DispersionConstant}
}

// dedispersion reads the keys that record one. What they leave out stays as m has it, or else is as usual.
func (f *fields) dedispersion(m signal.Meta) *signal.Dedispersion {
	d := *cmp.Or(m.Dedispersed, usualDedispersion(m))
	for key, value := range map[string]*float64{keyDM: &d.DM, keyReference: &d.ReferenceMHz, keyConstant: &d.Constant} {
		if f.has(key) {
			*value = f.number(key)
		}
	}
	return &d
}
