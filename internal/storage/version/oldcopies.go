package version

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

// An earlier release stored a copy in its original's lineage, and the copy's results name that one alone. Nothing of theirs is rewritten.
// Whatever reads such a record, head, top page or dump gives the copy the lineage NAME@(ORIGINAL). That has the original's
// embargo until logOlderCopies, which comes before any change to the log, has given it an entry, and bound its results by it.

// OwnLineage returns the lineage of a signal that was stored under a name, with that lineage.
func OwnLineage(name, stored string) string {
	if stored == "" || nameOf(stored) == name {
		return stored
	}
	return name + "@(" + stored + ")"
}

// sharedBy returns the lineage in which an older copy was stored, or "" if lineage is not such a copy's.
func sharedBy(lineage string) string {
	_, shared, _ := strings.Cut(lineage, "@(")
	return strings.TrimSuffix(shared, ")")
}

// inputs returns the versions from which a job made the record.
func (r *Record) inputs() []signal.Ref {
	if r.Made == nil {
		return nil
	}
	return slices.DeleteFunc([]signal.Ref{r.Made.Input, r.Made.Response}, func(input signal.Ref) bool { return input.Name == "" })
}

// copiesNamed returns the lineages that one of a result's inputs would have, were it an older copy of one of the result's sources.
func (r *Record) copiesNamed(input signal.Ref) (lineages []string) {
	for _, source := range r.Sources {
		if _, err := signal.ParseRef(source); err == nil && nameOf(source) != input.Name {
			lineages = append(lineages, OwnLineage(input.Name, source))
		}
	}
	return lineages
}

// olderCopy is what the catalog shows of a copy that an earlier release made.
type olderCopy struct {
	owner string
	// embargoes are those of its own records, or else of a result of it.
	embargoes []api.Embargo
}

// logOlderCopies gives entries to the copies that an earlier release made, and to their results.
// It reads every record, and if there are such copies or changed embargoes every event, once in a cluster's life. It may be interrupted, or run on several nodes at once.
func (s *Store) logOlderCopies(ctx context.Context) error {
	done, err := s.Catalog.Get(ctx, copiesLoggedKey)
	if err != nil || done.Rev != 0 {
		return err
	}
	copies, err := s.findOlderCopies(ctx)
	if err != nil {
		return err
	}
	results, err := s.findResultsOf(ctx, copies)
	if err != nil {
		return err
	}
	if err := s.catchUpNow(ctx); err != nil {
		return err
	}
	history := &copyHistory{}
	if len(copies) > 0 || s.embargoes.last.Load() > 0 {
		if history, err = s.readCopyHistory(ctx); err != nil {
			return err
		}
	}
	err = s.logEach(ctx, slices.Sorted(maps.Keys(copies)), func(edit *logEdit, lineage string) error {
		if edit.entry(lineage).number != 0 {
			return nil
		}
		recorded := copies[lineage].embargoes
		if recorded == nil { // only its head may be left, and it shared its original's embargo
			var err error
			if recorded, _, err = s.embargoOf(ctx, sharedBy(lineage)); err != nil {
				return err
			}
		}
		e := s.embargoes.present(lineage, recorded)
		original, err := s.ownerOf(ctx, sharedBy(lineage))
		if err != nil {
			return err
		}
		e.Owner = cmp.Or(copies[lineage].owner, e.Owner, original)
		if original == "" && history.neverGiven(nameOf(lineage), nameOf(sharedBy(lineage))) {
			original = copies[lineage].owner
		}
		// A gift of the copy took the embargo that the two shared. If the original has gone, nothing says whether it was given too, so neither user gets it.
		if kin := edit.entry(sharedBy(lineage)); original == "" && kin.Owner != "" && kin.Owner == e.Owner && kin.Family == "" {
			original = config.Admin
		}
		joinFamily(edit, loggedEmbargo{Embargo: e}, sharedBy(lineage), original)
		return nil
	})
	if err != nil {
		return err
	}
	if err := s.undoGifts(ctx, history); err != nil {
		return err
	}
	err = s.logEach(ctx, slices.Sorted(maps.Keys(results)), func(edit *logEdit, lineage string) error {
		e := edit.entry(lineage)
		e.Copies = slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.Copies, results[lineage]))))
		edit.put(e)
		return nil
	})
	if err != nil {
		return err
	}
	return s.Commit(ctx, nil, catalog.Put(copiesLoggedKey, nil))
}

// logEach makes a change to the log for each of some lineages, unless another caller finishes logOlderCopies first.
func (s *Store) logEach(ctx context.Context, lineages []string, change func(*logEdit, string) error) error {
	for some := range slices.Chunk(lineages, 100) {
		if err := UntilSettled(ctx, func() error {
			done, err := s.Catalog.Get(ctx, copiesLoggedKey)
			if err != nil || done.Rev != 0 {
				return err
			}
			edit, err := s.editLog(ctx)
			if err != nil {
				return err
			}
			for _, lineage := range some {
				if err := change(edit, lineage); err != nil {
					return err
				}
			}
			//guard:old-copies-unlogged done.Same()
			//guard:old-copies-log edit.end.Same()
			return s.Commit(ctx, []catalog.Cond{done.Same(), edit.end.Same()}, edit.ops()...)
		}); err != nil {
			return err
		}
	}
	return nil
}

// findOlderCopies returns them by lineage. One that has been deleted is known by its name's head, or by its results.
func (s *Store) findOlderCopies(ctx context.Context) (map[string]olderCopy, error) {
	copies := map[string]olderCopy{}
	for r, err := range s.Records(ctx, "") {
		if err != nil {
			return nil, err
		}
		if sharedBy(r.lineage()) != "" {
			copies[r.lineage()] = olderCopy{r.Owner, r.Embargoes}
		}
		for _, lineage := range r.copiesTaken() {
			if _, known := copies[lineage]; !known {
				copies[lineage] = olderCopy{embargoes: r.Embargoes}
			}
		}
	}
	for e, err := range s.all(ctx, headPrefix, catalog.ListOptions{}) {
		if err != nil {
			return nil, err
		}
		h, err := decodeHead(e, catalog.Entry{})
		if err != nil {
			return nil, err
		} else if sharedBy(h.Lineage) != "" {
			copies[h.Lineage] = olderCopy{h.Owner, copies[h.Lineage].embargoes}
		}
	}
	return copies, nil
}

// copiesTaken returns the older copies that a result tells of: those among its sources, and any input whose name is not.
func (r *Record) copiesTaken() []string {
	taken := slices.DeleteFunc(slices.Clone(r.Sources), func(source string) bool { return sharedBy(source) == "" })
	inputs := r.inputs()
	for _, input := range inputs {
		if slices.ContainsFunc(r.Sources, func(source string) bool { return nameOf(source) == input.Name }) {
			continue
		}
		for _, lineage := range r.copiesNamed(input) {
			if !slices.ContainsFunc(inputs, func(other signal.Ref) bool { return other.Name == nameOf(sharedBy(lineage)) }) {
				taken = append(taken, lineage)
			}
		}
	}
	return taken
}

// findResultsOf returns, by a result's lineage, the older copies that were its inputs. Later results name that lineage, so they need no entry.
// If an input has been deleted, and may have been a result of any copy, the result is given them all.
func (s *Store) findResultsOf(ctx context.Context, copies map[string]olderCopy) (map[string][]string, error) {
	results, byOriginal := map[string][]string{}, map[string][]string{}
	if len(copies) == 0 {
		return results, nil
	}
	for lineage := range copies {
		byOriginal[sharedBy(lineage)] = append(byOriginal[sharedBy(lineage)], lineage)
	}
	type doubt struct {
		result, original string
		input            signal.Ref
	}
	var doubts []doubt
	exists := map[signal.Ref]bool{}
	for r, err := range s.Records(ctx, "") {
		if err != nil {
			return nil, err
		}
		exists[r.Ref()] = true
		for _, input := range r.inputs() {
			for _, lineage := range r.copiesNamed(input) {
				if _, ok := copies[lineage]; ok {
					results[r.lineage()] = append(results[r.lineage()], lineage)
				} else if byOriginal[sharedBy(lineage)] != nil {
					doubts = append(doubts, doubt{r.lineage(), sharedBy(lineage), input})
				}
			}
		}
	}
	for _, d := range doubts {
		if !exists[d.input] {
			results[d.result] = append(results[d.result], byOriginal[d.original]...)
		}
	}
	return results, nil
}

// OlderCopiesBehind does for a result that was dumped with some lineages what findResultsOf does for a stored one.
// It returns every older copy of those lineages if an input has been deleted, and so may have been a result of any.
//
// untraced says that it may instead have come from a copy that has left no trace, and that no copy of its new owner's binds it.
// Whoever has the original could then publish it, so it needs an embargo of its own.
func (s *Store) OlderCopiesBehind(ctx context.Context, dumped api.Signal, lineages []string, owner string) (copies []string, untraced bool, _ error) {
	r, held := &Record{Signal: dumped, Sources: lineages}, false
	for _, input := range r.inputs() {
		if _, err := s.Load(ctx, input); err == nil {
			continue
		} else if !errors.Is(err, errs.NotFound) {
			return nil, false, err
		}
		if err := cmp.Or(s.logOlderCopies(ctx), s.catchUpNow(ctx)); err != nil {
			return nil, false, err
		}
		originals := map[string]bool{}
		for _, named := range r.copiesNamed(input) {
			originals[sharedBy(named)] = s.embargoes.entry(named).number == 0 // or else the input was that very copy
		}
		untraced = untraced || slices.ContainsFunc(lineages[1:], func(source string) bool {
			return originals[source] && !slices.ContainsFunc(r.inputs(), func(other signal.Ref) bool { return other.Name == nameOf(source) })
		})
		for _, logged := range s.embargoes.byLineage.Range {
			if e := logged.(loggedEmbargo); originals[sharedBy(e.Signal)] {
				copies, held = append(copies, e.Signal), held || e.Owner == owner
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(copies))), untraced && !held, nil
}
