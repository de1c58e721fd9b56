package upgrade

import (
	"cmp"
	"context"
	"iter"
	"math"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/shelf"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// evidence is what tracing needs of the whole catalog. Format 1 gains no versions or jobs, so each part is read when needed, and kept until the migration ends.
type evidence struct {
	old    lazy[oldVersions]
	jobs   lazy[jobInputs]
	log    lazy[oldLog]
	inputs *lru.Cache[signal.Ref, *version.Version] // nil for one that has gone
}

// lazy is a value that is read at its first use.
type lazy[T any] struct{ value *T }

func (l *lazy[T]) get(read func(*T) error) (value T, _ error) {
	if l.value == nil {
		if err := read(&value); err != nil {
			return value, err
		}
		l.value = &value
	}
	return *l.value, nil
}

// keyOf returns a version's key in a shelf.Map, and ofName yields the entries of one name's versions.
func keyOf(ref signal.Ref) string { return version.RefKey("", ref) }

func ofName[V any](m shelf.Map[V], name string) iter.Seq2[string, V] { return m.From(name+" ", "") }

// oldVersions is the records whose lineages began in format 1, by keyOf.
type oldVersions struct {
	all shelf.Map[*version.Record]
	// undetected, recordings and responses are some of those.
	undetected, recordings, responses shelf.Map[*version.Record]
	// allReach and undetectedReach have the reach of those, many to an entry, since each result whose chain is cut goes through them.
	allReach, undetectedReach shelf.Map[[]reach]
	// superseded is a name's last version that is shown to have been another signal's than the recording which is there now.
	superseded shelf.Map[int64]
}

// reach is the time and band of a version.
type reach struct {
	Key                     string
	Start                   signal.Time
	Seconds, FreqMHz, BWMHz float64
}

func reachOf(r *version.Record) reach {
	return reach{Start: r.Start, Seconds: r.Seconds(), FreqMHz: r.FreqMHz, BWMHz: r.BWMHz}
}

// has reports whether a result may lie within it.
func (r reach) has(heir *version.Record) bool {
	const slack = 1e-6 // of seconds, and of MHz
	offset := heir.Start.Sub(r.Start)
	outside := offset < -slack || offset > slack && offset >= r.Seconds || math.Abs(heir.FreqMHz-r.FreqMHz) > math.Abs(r.BWMHz)/2+slack
	return !outside
}

func (u *Upgrader) reaches(records shelf.Map[*version.Record]) shelf.Map[[]reach] {
	all := shelf.NewMap[[]reach](u.shelf)
	for keys := range records.KeysBy(pageKeys) {
		var some []reach
		for _, key := range keys {
			if record, ok := records.Lookup(key); ok {
				r := reachOf(record)
				if r.Key = key; !(r.Seconds < math.MaxFloat64) { // it has no sample rate, and JSON has only finite numbers
					r.Seconds = math.MaxFloat64
				}
				some = append(some, r)
			}
		}
		all.Set(keys[0], some)
	}
	return all
}

// around yields those of some versions within whose reach a result may lie.
func (old oldVersions) around(heir *version.Record, among shelf.Map[[]reach]) iter.Seq[*version.Record] {
	return func(yield func(*version.Record) bool) {
		for _, some := range among.All() {
			for _, r := range some {
				if !r.has(heir) {
					continue
				}
				if record, ok := old.all.Lookup(r.Key); !ok || !yield(record) {
					return
				}
			}
		}
	}
}

func (u *Upgrader) oldVersions(ctx context.Context) (oldVersions, error) {
	return u.evidence.old.get(func(old *oldVersions) error {
		for _, m := range []*shelf.Map[*version.Record]{&old.all, &old.undetected, &old.recordings, &old.responses} {
			*m = shelf.NewMap[*version.Record](u.shelf)
		}
		old.superseded = shelf.NewMap[int64](u.shelf)
		for r, err := range u.versions.Records(ctx, "") {
			if err != nil {
				return err
			} else if r.ID = cmp.Or(r.Original, r.ID); r.ID == "" || r.Made == nil && isOldLineage(r.ID) {
				old.add(r)
			}
		}
		for _, r := range old.all.All() {
			if r.Made != nil && old.isOlderThanRecording(r) {
				old.supersede(r.Made.Input)
			}
		}
		old.allReach, old.undetectedReach = u.reaches(old.all), u.reaches(old.undetected)
		return nil
	})
}

func (old oldVersions) add(r *version.Record) {
	key := keyOf(r.Ref())
	if r.Root = (manifest.Child{}); r.Made != nil { // results are many, and these parts may be large
		r.Made, r.Header = &api.Provenance{Input: r.Made.Input}, nil
	} else {
		old.recordings.Set(key, r)
	}
	if old.all.Set(key, r); !r.Kind.Detected() {
		old.undetected.Set(key, r)
	}
	if isResponse(r) {
		old.responses.Set(key, r)
	}
	if r.ID == "" && beginsRecording(r) {
		old.supersede(signal.Ref{Name: r.Name, Version: r.Version - 1})
	}
}

func (old oldVersions) supersede(ref signal.Ref) {
	if ref.Version > old.superseded.Get(ref.Name) {
		old.superseded.Set(ref.Name, ref.Version)
	}
}

// isOlderThanRecording reports whether a result starts before the recording that now has its input's name.
// All the versions of a recording have one start, and no result starts before its input.
func (old oldVersions) isOlderThanRecording(result *version.Record) bool {
	const slack = 1 // second
	for _, first := range ofName(old.all, result.Made.Input.Name) {
		return first.ID == "" && first.Ingest != nil && first.Version > result.Made.Input.Version && result.Start.Sub(first.Start) < -slack
	}
	return false
}

// retaken reports whether a recording began under a name after a version, which was therefore another signal's.
// Every signal of format 1 has its name for a lineage, so those earlier ones need others.
func (old oldVersions) retaken(after signal.Ref) bool {
	return after.Version <= old.superseded.Get(after.Name)
}

// beginsRecording reports whether a version is a recording's first. One that only accepts a loss has no source.
func beginsRecording(r *version.Record) bool {
	return r.Ingest != nil && r.Ingest.Base == 0 && r.Ingest.Source != "" && !r.IsJoin()
}

// isCut reports whether a version is a result whose input has gone.
func (old oldVersions) isCut(r *version.Record) bool {
	return r.Made != nil && old.all.Get(keyOf(r.Made.Input)) == nil
}

// descends reports whether a version is known to have been made from another, or with no number from any of a name, by any number of jobs.
func (old oldVersions) descends(r *version.Record, from signal.Ref) bool {
	if r.Made == nil {
		return false
	} else if r.Made.Input.Name == from.Name && (from.Version == 0 || from.Version == r.Made.Input.Version) {
		return true
	}
	input := old.all.Get(keyOf(r.Made.Input))
	return input != nil && old.descends(input, from)
}

// jobInputs is what the jobs that are still kept were given, by keyOf each result.
type jobInputs = shelf.Map[jobInput]

type jobInput struct{ Input, Response signal.Ref }

func (u *Upgrader) madeByJobs(ctx context.Context) (jobInputs, error) {
	return u.evidence.jobs.get(func(made *jobInputs) error {
		if *made = shelf.NewMap[jobInput](u.shelf); u.Jobs == nil {
			return nil
		}
		for job, err := range u.Jobs(ctx) {
			if err != nil {
				return err
			} else if job.State != api.Done {
				continue
			}
			var from jobInput
			from.Input, _ = signal.ParseRef(job.Request.Input)       // the job took it
			from.Response, _ = signal.ParseRef(job.Request.Response) // or it had none
			for _, result := range job.Results {
				made.Set(keyOf(signal.Ref{Name: result.Signal, Version: result.Version}), from)
			}
		}
		return nil
	})
}
