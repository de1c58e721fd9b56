package version

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// copyNote lets Set find a lineage's copies, so that it can part those of other owners before it changes the embargo
// that they share. It outlasts its copy, whose results may remain.
type copyNote struct {
	Owner string `json:"owner"`
	// Embargoes has the lineage's, if any, as the copy was written with it.
	Embargoes []api.Embargo `json:"embargoes,omitempty"`
}

func copiesOf(lineage string) string { return copyPrefix + lineage + " " }

// noteCopy returns the note of a copy.
func (r *Record) noteCopy() catalog.Op {
	shared := slices.DeleteFunc(slices.Clone(r.Embargoes), func(e api.Embargo) bool { return e.Signal != r.lineage() })
	return catalog.PutJSON(copiesOf(r.lineage())+cmp.Or(r.Copy, r.Name), copyNote{r.Owner, shared})
}

// noteOlderCopies notes the copies that an earlier release made. It reads every record, once in a cluster's life.
func (s *Store) noteOlderCopies(ctx context.Context) error {
	if done, err := s.Catalog.Get(ctx, copiesNotedKey); err != nil || done.Rev != 0 {
		return err
	}
	for r, err := range s.Records(ctx, "") {
		if err == nil && r.isCopy() {
			err = s.Commit(ctx, nil, r.noteCopy())
		}
		if err != nil {
			return err
		}
	}
	return s.Commit(ctx, nil, catalog.Put(copiesNotedKey, nil))
}

// partOthersCopies takes a step to part the copies, under other names, that the subject's owner is not to have.
// It reports whether there were any, and so whether the setting must be read again.
func (t *setting) partOthersCopies(ctx context.Context, owner string) (found bool, _ error) {
	for lineage := range t.newest {
		if t.parting[lineage] != "" {
			continue
		}
		notes, rev, err := t.Catalog.List(ctx, copiesOf(lineage), catalog.ListOptions{})
		if err != nil {
			return false, err
		}
		t.conds = append(t.conds, catalog.Unchanged(copiesOf(lineage), rev))
		for _, entry := range notes {
			parted, err := t.partUnlessOwnedBy(ctx, owner, lineage, entry)
			if err != nil {
				return false, err
			}
			found = found || parted
		}
	}
	return found, nil
}

// partUnlessOwnedBy is partOthersCopies for the copy of one note.
func (t *setting) partUnlessOwnedBy(ctx context.Context, owner, lineage string, entry catalog.Entry) (parted bool, _ error) {
	own := strings.TrimPrefix(entry.Key, copiesOf(lineage))
	var newest *Record
	for r, err := range t.Records(ctx, nameOf(own)) {
		if err != nil {
			return false, err
		} else if r.lineage() == lineage && r.isCopy() && (!r.Dropped || r.InTrash) {
			newest = r
		}
	}
	if newest == nil {
		var note copyNote
		if err := entry.Decode(&note); err != nil || note.Owner == owner {
			return false, err
		}
		return true, t.partResults(ctx, lineage, own, entry, note)
	}
	if newest.Owner == owner || newest.Name == t.ref.Name {
		return false, nil
	}
	step := &setting{Store: t.Store, caller: api.Caller{Admin: true}, ref: newest.Ref(), onlyParts: true}
	if err := step.read(ctx); errors.Is(err, errs.NotFound) { // it has just been purged
		return false, ErrRaced
	} else if err != nil {
		return false, err
	}
	_, err := step.commit(ctx)
	return true, err
}

// partResults deletes the note of a copy that has gone or parted. Its results name its own lineage too, which gets the shared embargo if it has none.
func (t *setting) partResults(ctx context.Context, lineage, own string, entry catalog.Entry, note copyNote) error {
	end, err := t.Catalog.Get(ctx, lastEmbargoKey)
	if err != nil {
		return err
	}
	last, err := t.catchUp(ctx, end)
	if err != nil {
		return err
	}
	ops := []catalog.Op{catalog.Delete(entry.Key)}
	// A copy that an earlier release made has only a name, and no lineage of its own.
	if e := t.embargoes.present(lineage, note.Embargoes); e.Project != "" && own != nameOf(own) && t.embargoes.numberOf(own) == 0 {
		e.Signal, e.Owner, e.Changed = own, note.Owner, t.after(e.Changed)
		ops = append(ops, catalog.PutJSON(embargoKey(last+1), e), catalog.PutJSON(lastEmbargoKey, last+1))
	}
	return t.Commit(ctx, []catalog.Cond{entry.Same(), end.Same()}, ops...)
}
