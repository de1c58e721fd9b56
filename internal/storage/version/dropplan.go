package version

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// dropping is a plan of drops. It reads and checks them, and leaves it to a dropWriter to make the changes.
type dropping struct {
	*Store
	caller api.Caller
	writer dropWriter
	drops  []Doomed // all of the plan's

	versions []int64
	until    time.Time        // when its recordings leave the trash; zero if it puts none there
	refunds  map[Charge]int64 // by a Charge of no bytes
	last     int64            // the highest number that the last name has given
	live     bool             // some are not in the trash
	trashed  bool             // some that the drops name are, whether or not they are taken
}

// dropWriter takes the changes of a plan, in order of name.
type dropWriter interface {
	// begin comes before some names are read.
	begin(ctx context.Context, names []string) error
	// version takes the changes to a version. Those in early do no harm if the rest are never made.
	version(ctx context.Context, same catalog.Cond, early, ops []catalog.Op) error
	// head takes a name's head, after its versions. Its Latest was the one given.
	head(ctx context.Context, h Head, latest int64) error
}

// namesAtOnce is how many names a plan reads in one call.
const namesAtOnce = 128

func (s *Store) newDropping(caller api.Caller, w dropWriter) *dropping {
	return &dropping{Store: s, caller: caller, writer: w, refunds: map[Charge]int64{}}
}

// isLone reports whether the drops of a name are of just one version.
func isLone(doomed []Doomed) bool { return len(doomed) == 1 && doomed[0].Version != 0 }

// plan adds the drops of some names. With each head it reads the one record that most drops concern.
func (t *dropping) plan(ctx context.Context, byName ...[]Doomed) error {
	t.drops = slices.Concat(byName...)
	for some := range slices.Chunk(byName, namesAtOnce) {
		var names []string
		keys := []string{catalog.RestoredKey}
		for _, doomed := range some {
			ref := signal.Ref{Name: doomed[0].Name, Version: 1}
			if isLone(doomed) {
				ref = doomed[0].Ref
			}
			names, keys = append(names, ref.Name), append(keys, headPrefix+ref.Name, RefKey(RecordPrefix, ref))
		}
		if err := t.writer.begin(ctx, names); err != nil {
			return err
		}
		entries, err := t.getMany(ctx, keys...)
		if err != nil {
			return err
		}
		for i, doomed := range some {
			h, err := decodeHead(entries[1+2*i], entries[0])
			if err == nil && h.Last != 0 {
				err = t.add(ctx, doomed, h, entries[2+2*i])
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// add takes all the drops of one name. one is the record of the lone version, or else of the first.
func (t *dropping) add(ctx context.Context, doomed []Doomed, h Head, one catalog.Entry) error {
	records := t.all(ctx, versionsOf(h.name), catalog.ListOptions{})
	if isLone(doomed) || h.Last == 1 {
		records = func(yield func(catalog.Entry, error) bool) {
			if one.Rev != 0 {
				yield(one, nil)
			}
		}
	}
	byNumber := map[int64][]Doomed{}
	for _, d := range doomed {
		d.Through = min(cmp.Or(d.Through, h.Last), h.Last)
		byNumber[d.Version] = append(byNumber[d.Version], d)
	}
	joins, err := t.joinsReading(ctx, h, t.drops)
	if err != nil {
		return err
	}
	if t.writer == (trialDrop{}) { // the joins may be among the drops that are committed with this one
		clear(joins)
	}
	t.last = h.Last
	planned, latest := len(t.versions), h.Latest
	var denied error   // for a version in the trash, which may be a former owner's
	var spared *Record // the newest so far
	for e, err := range records {
		if err != nil {
			return err
		}
		v, err := decode(e)
		if err != nil {
			return err
		}
		covering := slices.DeleteFunc(slices.Concat(byNumber[0], byNumber[v.Version]), func(d Doomed) bool { return !d.covers(v.Version) })
		purged := slices.ContainsFunc(covering, func(d Doomed) bool { return d.Purge })
		t.trashed = t.trashed || v.InTrash && len(covering) > 0
		switch {
		case v.Dropped && (!v.InTrash || !purged):
			continue
		//guard:purge-owner !t.caller.Owns(v.Owner)
		case v.InTrash && !t.caller.Owns(v.Owner):
			denied = MustOwn(t.caller, v.Owner, v.Ref().String())
			continue
		case len(covering) == 0:
			spared = v
			continue
		//guard:drop-owner !t.caller.Owns(h.Owner)
		case !v.InTrash && !t.caller.Owns(h.Owner):
			return MustOwn(t.caller, h.Owner, h.name)
		}
		for _, d := range covering {
			//guard:drop-seen v.UnchangedSince(d.Seen)
			if err := v.UnchangedSince(d.Seen); err != nil {
				return err
			}
		}
		join, joined := joins[ownedMember{v.Version, v.Owner}]
		//guard:purge-joined purged && joined => purged && joined && false
		if purged && joined {
			return errs.Conflict.Errorf("%s has the samples of %s, so it can't be purged before that is: purge %[2]s first, or drop %[1]s to the trash, where it stays while it is needed", v.Ref(), join)
		}
		if err := t.take(ctx, v, e.Same(), purged, doomed[0].expired); err != nil {
			return err
		}
		if v.Version != h.Latest {
			continue
		}
		if isLone(doomed) && v.Version > 1 {
			if spared, err = t.previous(ctx, v.Ref()); err != nil {
				return err
			}
		}
		h.Latest, h.Open = 0, false
		if spared != nil {
			h.ID, h.Latest = spared.ID, spared.Version
		}
	}
	if len(t.versions) == planned {
		return denied
	}
	return t.writer.head(ctx, h, latest)
}

// take adds one version to the plan.
func (t *dropping) take(ctx context.Context, v *Record, same catalog.Cond, purged, expired bool) error {
	toTrash := !purged && v.Ingest != nil
	if toTrash && t.until.IsZero() {
		_, now, err := t.Clock.Bounds(ctx)
		if err != nil {
			return err
		}
		t.until = now.UTC().Add(trashTime)
	}
	t.versions, t.live = append(t.versions, v.Version), t.live || !v.InTrash
	var early, ops []catalog.Op
	if toTrash {
		ops = v.expireAt(time.Time{})
		v.Dropped, v.InTrash, v.Expires = true, true, t.until
		ops = append(ops, v.Put(), catalog.Put(trashKey(v), nil))
		early = append(early, catalog.Put(RefKey(trashedPrefix, v.Ref()), nil)) // a listing goes by the record
	} else {
		if charge := v.Charge; charge.Bytes > 0 { // all are refunded in the one commit that makes the drop
			t.refunds[Charge{User: charge.User, Exempt: charge.Exempt}] += charge.Bytes
			v.Charge = Charge{}
		}
		ops = v.condemn()
	}
	if v.Open {
		early = append(early, catalog.Delete(LiveKey(v.Ingest.Writer))) // a batch renews it, unless the version has been dropped
	}
	action := "drop"
	if expired {
		action = "expire"
	} else if purged {
		action = "purge"
	}
	return t.writer.version(ctx, same, early, append(ops, event.OfSignal(ctx, action, v.Ref(), "owner "+v.Owner)))
}

// refund returns the changes that give back what the plan's results count against their users.
func (t *dropping) refund() (ops []catalog.Op) {
	for charge, bytes := range t.refunds {
		ops = append(ops, charge.enter(-bytes))
	}
	return ops
}

// errTooLarge says that a plan does not fit in one transaction.
var errTooLarge = errors.New("the drop does not fit in one transaction")

// smallDrop is the dropWriter that makes a plan in one transaction.
type smallDrop struct {
	part
	kept []Head // of the names that keep their latest version
}

func (*smallDrop) begin(context.Context, []string) error { return nil }

func (w *smallDrop) version(_ context.Context, same catalog.Cond, early, ops []catalog.Op) error {
	if w.full() {
		return errTooLarge
	}
	//guard:drop-record same
	w.add([]catalog.Cond{same}, append(ops, early...)...)
	return nil
}

func (w *smallDrop) head(_ context.Context, h Head, latest int64) error {
	if h.Latest == latest {
		w.kept = append(w.kept, h)
	} else {
		//guard:drop-head h.Same
		w.add([]catalog.Cond{h.Same}, h.Put())
	}
	return nil
}

// commit makes the transaction, with some further changes. A name that keeps its latest version may
// have gained others during the planning, as a growing recording does all the time, and that is no race.
func (w *smallDrop) commit(ctx context.Context, s *Store, with []catalog.Op) error {
	keys := make([]string, len(w.kept))
	for i, h := range w.kept {
		keys[i] = h.Same.Key
	}
	if len(keys) > 0 {
		entries, err := s.Catalog.GetMany(ctx, keys...)
		if err != nil {
			return err
		}
		for i, e := range entries {
			var now Head
			if err := e.Decode(&now); err != nil {
				return err
			}
			//guard:drop-kept-latest now.Latest != w.kept[i].Latest
			if now.Latest != w.kept[i].Latest && now.Latest <= w.kept[i].Last {
				return ErrRaced
			}
			//guard:drop-kept-joins now.Joins != w.kept[i].Joins
			if now.Joins != w.kept[i].Joins {
				return ErrRaced
			}
			//guard:drop-kept-head e.Same()
			w.add([]catalog.Cond{e.Same()}, catalog.Put(e.Key, e.Value))
		}
	}
	w.add(nil, with...)
	return w.flush(ctx, s)
}

// trialDrop is the dropWriter that makes nothing.
type trialDrop struct{}

func (trialDrop) begin(context.Context, []string) error { return nil }

func (trialDrop) version(context.Context, catalog.Cond, []catalog.Op, []catalog.Op) error { return nil }

func (trialDrop) head(context.Context, Head, int64) error { return nil }
