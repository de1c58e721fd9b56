package version

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// leastCommon is the fewest bytes that the results of a job must repeat, for the catalog to keep those once.
const leastCommon = 64 << 10

// common is the large parts that the results of one job repeat. It belongs to a holding with no
// files, which is the parent of theirs. Their top pages have their records whole.
type common struct {
	Phases []phaseFiles      `json:"phases,omitempty"` // each result has only the blocks that it uses, so there may be several
	Header map[string]string `json:"header,omitempty"` // the entries that all have
}

// phaseFiles is the text of a request's polyco, predictor and ephemeris.
type phaseFiles [3]string

func phaseFilesOf(r *api.JobRequest) phaseFiles { return phaseFiles{r.Polyco, r.Predictor, r.Par} }

func (f phaseFiles) set(r *api.JobRequest) { r.Polyco, r.Predictor, r.Par = f[0], f[1], f[2] }

// CommonRef says where the rest of a record is.
type CommonRef struct {
	Holding HoldingID `json:"holding"`
	Phase   int       `json:"phase"`

	parts *common // nil until the record has been made whole
}

// commonOf returns nil if the results repeat little.
func commonOf(results []Result) *common {
	if len(results) < 2 {
		return nil
	}
	c, repeated := &common{Header: maps.Clone(results[0].Meta.Header)}, 0
	for _, r := range results {
		maps.DeleteFunc(c.Header, func(key, value string) bool { own, ok := r.Meta.Header[key]; return !ok || own != value })
		if files := phaseFilesOf(&r.Made.Request); slices.Contains(c.Phases, files) {
			repeated += len(files[0]) + len(files[1]) + len(files[2])
		} else {
			c.Phases = append(c.Phases, files)
		}
	}
	for key, value := range c.Header {
		repeated += (len(key) + len(value)) * (len(results) - 1)
	}
	if repeated < leastCommon {
		return nil
	}
	return c
}

// sharedBytes returns about how many bytes complete has added to a record.
func (r *Record) sharedBytes() (n int) {
	if r.Common == nil {
		return 0
	}
	for key, value := range r.Common.parts.Header {
		n += len(key) + len(value) + len(`"":"",`)
	}
	for _, text := range r.Common.parts.Phases[r.Common.Phase] {
		n += len(text)
	}
	return n
}

// share has a whole record be saved without its common parts.
func (r *Record) share(c *common, id HoldingID) {
	if c != nil {
		r.Common = &CommonRef{id, slices.Index(c.Phases, phaseFilesOf(&r.Made.Request)), c}
	}
}

// abridged returns the record as the catalog keeps it.
func (r *Record) abridged() *Record {
	if r.Common == nil || r.Common.parts == nil {
		return r
	}
	short, made := *r, *r.Made
	phaseFiles{}.set(&made.Request)
	short.Made, short.Header = &made, maps.Clone(r.Header)
	maps.DeleteFunc(short.Header, func(key, _ string) bool { _, shared := r.Common.parts.Header[key]; return shared })
	return &short
}

// complete makes whole a record. known saves reading the same parts again.
func (s *Store) complete(ctx context.Context, r *Record, known map[HoldingID]*common) error {
	if r.Common == nil {
		return nil
	}
	id := r.Common.Holding
	if known[id] == nil {
		found, _, err := s.Catalog.List(ctx, id.Key(commonPrefix), catalog.ListOptions{})
		if err != nil || len(found) == 0 {
			return cmp.Or(err, ErrRaced)
		}
		known[id] = &common{}
		if err := found[0].Decode(known[id]); err != nil {
			return err
		}
	}
	c := known[id]
	r.Common.parts = c
	c.Phases[r.Common.Phase].set(&r.Made.Request)
	if r.Header == nil {
		r.Header = maps.Clone(c.Header)
	}
	maps.Copy(r.Header, c.Header)
	return nil
}

// CommitBytes returns at most how many bytes of a transaction Publish takes for some results, which need no pieces yet.
func CommitBytes(results []Result) (int, error) {
	// A result's head, holding, access record, keys and conditions, and the rest of its record.
	const perResult, namesPerResult = 2200, 13
	c, size := commonOf(results), 0
	parts := []any{c}
	for _, result := range results {
		r := &Record{Sources: result.Sources, Signal: api.Signal{Meta: result.Meta, Made: &result.Made, Embargoes: result.Embargoes}}
		r.share(c, HoldingID{})
		parts, size = append(parts, r.abridged()), size+perResult+namesPerResult*len(result.Name)
	}
	text, err := json.Marshal(parts)
	return size + len(text), err
}
