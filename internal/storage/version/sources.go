package version

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// Samples with a start time can't be appended twice, since they would overlap.
// A file with none is known again by its fingerprint, which is indexed for as long as its version has a record.

func sourceKeys(name, source string) string {
	return fmt.Sprintf("%s%s %x/", sourcePrefix, name, source)
}

func (r *Record) sourceKey() string {
	return fmt.Sprintf("%s%012d", sourceKeys(r.Name, r.Ingest.Source), r.Version)
}

// IndexSource returns the change that indexes the source of a new ingest. Call it before the record is saved.
func (r *Record) IndexSource() catalog.Op {
	r.Ingest.Indexed = true
	return catalog.Put(r.sourceKey(), nil)
}

// WithSource returns the versions of a name that a source made, and that have not been dropped.
func (s *Store) WithSource(ctx context.Context, name, source string) (made []*Version, _ error) {
	var numbers []int64
	for e, err := range s.Walk(ctx, sourceKeys(name, source), maxPage, maxPage) {
		if err != nil {
			return nil, err
		}
		numbers = append(numbers, int64(NumberIn(e.Key)))
	}
	for e, err := range s.Walk(ctx, versionsOf(name), 1, maxPage) { // an earlier release's come first, and are not indexed
		if err != nil {
			return nil, err
		}
		if r, err := decode(e); err != nil {
			return nil, err
		} else if r.Ingest != nil && r.Ingest.Indexed {
			break
		} else if r.Ingest != nil && r.Ingest.Source == source {
			numbers = append(numbers, r.Version)
		}
	}
	for _, number := range numbers {
		if v, err := s.Load(ctx, signal.Ref{Name: name, Version: number}); err == nil && !v.Dropped {
			made = append(made, v)
		} else if err != nil && !errors.Is(err, errs.NotFound) {
			return nil, err
		}
	}
	return made, nil
}
