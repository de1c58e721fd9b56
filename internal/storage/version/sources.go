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

// WithSource returns a version of a name that an indexed source made, and that has not been dropped. It is nil if there is none.
func (s *Store) WithSource(ctx context.Context, name, source string) (*Version, error) {
	for e, err := range s.Walk(ctx, sourceKeys(name, source), maxPage, maxPage) {
		if err != nil {
			return nil, err
		}
		v, err := s.Load(ctx, signal.Ref{Name: name, Version: int64(NumberIn(e.Key))})
		if err == nil && !v.Dropped || err != nil && !errors.Is(err, errs.NotFound) {
			return v, err
		}
	}
	return nil, nil
}
