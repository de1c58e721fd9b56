package version

import (
	"context"
	"iter"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// namesAhead is how many names a plan of drops reads in one call, since listings wait while a large one is made.
const namesAhead = 64

// glance is a name's head and one of its records, at one revision.
type glance struct {
	head   Head
	record catalog.Entry // that of the lone version to drop, or else of the first
}

// isLone reports whether the drops of a name are of just one version.
func isLone(doomed []Doomed) bool { return len(doomed) == 1 && doomed[0].Version != 0 }

// addFirst is add for the first of some names. It reads ahead for those that follow.
func (t *dropping) addFirst(ctx context.Context, names [][]Doomed) error {
	if _, ok := t.ahead[names[0][0].Name]; !ok && len(names) > 1 {
		if err := t.readAhead(ctx, names[:min(len(names), namesAhead)]); err != nil {
			return err
		}
	}
	return t.add(ctx, names[0])
}

func (t *dropping) readAhead(ctx context.Context, names [][]Doomed) error {
	keys := []string{catalog.RestoredKey}
	for _, doomed := range names {
		ref := signal.Ref{Name: doomed[0].Name, Version: 1}
		if isLone(doomed) {
			ref = doomed[0].Ref
		}
		keys = append(keys, headPrefix+ref.Name, RefKey(RecordPrefix, ref))
	}
	entries, err := t.Catalog.GetMany(ctx, keys...)
	if err != nil {
		return err
	}
	t.ahead = map[string]glance{}
	for i, doomed := range names {
		h, err := decodeHead(entries[1+2*i], entries[0])
		if err != nil {
			return err
		}
		t.ahead[doomed[0].Name] = glance{h, entries[2+2*i]}
	}
	return nil
}

// read returns the head of a name, and the records that its drops concern, oldest first.
func (t *dropping) read(ctx context.Context, doomed []Doomed) (Head, iter.Seq2[catalog.Entry, error], error) {
	name := doomed[0].Name
	if g, ok := t.ahead[name]; ok && (isLone(doomed) || g.head.Last == 1) {
		return g.head, func(yield func(catalog.Entry, error) bool) {
			if g.record.Rev != 0 {
				yield(g.record, nil)
			}
		}, nil
	}
	prefix := versionsOf(name)
	if isLone(doomed) {
		prefix = RefKey(RecordPrefix, doomed[0].Ref)
	}
	h, err := t.Head(ctx, name)
	return h, t.Catalog.All(ctx, prefix, catalog.ListOptions{}), err
}
