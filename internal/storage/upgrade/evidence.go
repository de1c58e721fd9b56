package upgrade

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// evidence is what tracing needs of the whole catalog. Format 1 gains no versions or jobs, so each part is read when needed, and kept for a while.
type evidence struct {
	old    lazy[oldVersions]
	jobs   lazy[jobInputs]
	log    lazy[oldLog]
	inputs *lru.Cache[signal.Ref, *version.Version] // nil for one that has gone
}

// evidenceLife bounds how long that takes memory.
const evidenceLife = 10 * time.Minute

// lazy is a value that one caller at a time tries to read, until one succeeds.
type lazy[T any] struct {
	reading chan struct{} // has room for that caller
	value   atomic.Pointer[T]
}

func (l *lazy[T]) get(ctx context.Context, read func(*T) error) (value T, _ error) {
	select {
	case l.reading <- struct{}{}:
		defer func() { <-l.reading }()
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
	if kept := l.value.Load(); kept != nil {
		return *kept, nil
	}
	if err := read(&value); err != nil {
		return value, err
	}
	l.value.Store(&value)
	time.AfterFunc(evidenceLife, func() { l.value.Store(nil) })
	return value, nil
}

// oldVersions is the records whose lineages began in format 1.
type oldVersions struct {
	all []*version.Record
	// undetected and responses are some of those.
	undetected, responses []*version.Record
	byName                map[string][]*version.Record
	// superseded is a name's last version that a result shows to have been another signal's than the recording which is there now.
	superseded map[string]int64
}

func (u *Upgrader) oldVersions(ctx context.Context) (oldVersions, error) {
	return u.evidence.old.get(ctx, func(old *oldVersions) error {
		old.byName, old.superseded = map[string][]*version.Record{}, map[string]int64{}
		for r, err := range u.versions.Records(ctx, "") {
			if err != nil {
				return err
			}
			if r.ID = cmp.Or(r.Original, r.ID); r.ID != "" && (r.Made != nil || !isOldLineage(r.ID)) {
				continue
			}
			if r.Made != nil { // results are many, and these parts may be large
				r.Made, r.Header = &api.Provenance{Input: r.Made.Input}, nil
			}
			old.all, old.byName[r.Name] = append(old.all, r), append(old.byName[r.Name], r)
			if !r.Kind.Detected() {
				old.undetected = append(old.undetected, r)
			}
			if isResponse(r) {
				old.responses = append(old.responses, r)
			}
		}
		for _, r := range old.all {
			if r.Made != nil && old.isOlderThanRecording(r) {
				old.superseded[r.Made.Input.Name] = max(old.superseded[r.Made.Input.Name], r.Made.Input.Version)
			}
		}
		return nil
	})
}

// isOlderThanRecording reports whether a result starts before the recording that now has its input's name.
// All the versions of a recording have one start, and no result starts before its input.
func (old oldVersions) isOlderThanRecording(result *version.Record) bool {
	const slack = 1 // second
	versions := old.byName[result.Made.Input.Name]
	if len(versions) == 0 {
		return false
	}
	first := versions[0]
	return first.ID == "" && first.Ingest != nil && first.Version > result.Made.Input.Version && result.Start.Sub(first.Start) < -slack
}

// retaken reports whether a recording began under a name after a version, which was therefore another signal's.
// Every signal of format 1 has its name for a lineage, so those earlier ones need others.
func (old oldVersions) retaken(after signal.Ref) bool {
	return after.Version <= old.superseded[after.Name] || slices.ContainsFunc(old.byName[after.Name], func(r *version.Record) bool {
		return r.Version > after.Version && r.ID == "" && beginsRecording(r)
	})
}

// beginsRecording reports whether a version is a recording's first. One that only accepts a loss has no source.
func beginsRecording(r *version.Record) bool {
	return r.Ingest != nil && r.Ingest.Base == 0 && r.Ingest.Source != "" && !r.IsJoin()
}

// isCut reports whether a version is a result whose input has gone.
func (old oldVersions) isCut(r *version.Record) bool {
	return r.Made != nil && !slices.ContainsFunc(old.byName[r.Made.Input.Name], func(v *version.Record) bool { return v.Ref() == r.Made.Input })
}

// descends reports whether a version is known to have been made from another, or with no number from any of a name, by any number of jobs.
func (old oldVersions) descends(r *version.Record, from signal.Ref) bool {
	if r.Made == nil {
		return false
	} else if r.Made.Input.Name == from.Name && (from.Version == 0 || from.Version == r.Made.Input.Version) {
		return true
	}
	for _, input := range old.byName[r.Made.Input.Name] {
		if input.Ref() == r.Made.Input {
			return old.descends(input, from)
		}
	}
	return false
}

// jobInputs is what the jobs that are still kept were given, by the name and number of each result.
type jobInputs map[string]map[int64]jobInput

type jobInput struct{ input, response signal.Ref }

func (u *Upgrader) madeByJobs(ctx context.Context) (jobInputs, error) {
	return u.evidence.jobs.get(ctx, func(made *jobInputs) error {
		if *made = (jobInputs{}); u.Jobs == nil {
			return nil
		}
		for job, err := range u.Jobs(ctx) {
			if err != nil {
				return err
			} else if job.State != api.Done {
				continue
			}
			var from jobInput
			from.input, _ = signal.ParseRef(job.Request.Input)       // the job took it
			from.response, _ = signal.ParseRef(job.Request.Response) // or it had none
			for _, result := range job.Results {
				if (*made)[result.Signal] == nil {
					(*made)[result.Signal] = map[int64]jobInput{}
				}
				(*made)[result.Signal][result.Version] = from
			}
		}
		return nil
	})
}
