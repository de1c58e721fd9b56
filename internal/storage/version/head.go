package version

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// Head is what the versions of a name share.
type Head struct {
	Owner  string `json:"owner,omitempty"`
	Latest int64  `json:"latest,omitempty"` // 0 when the name is free
	Last   int64  `json:"last"`             // the highest number ever given
	Open   bool   `json:"open,omitempty"`   // Latest is an open ingest
	// ID is that of the signal which has the name, or had it last.
	ID string `json:"lineage,omitempty"`
	// Joins counts the joins that have ever been made of its versions.
	Joins int64 `json:"joins,omitempty"`
	// Same holds while the head is as it was read.
	Same catalog.Cond `json:"-"`

	name     string
	restored int64 // catalog.LastRestore
}

// numberEpoch is where the version numbers that follow a restore with loss are counted
// from, in milliseconds. They fit the 12 digits of a key for 31 years.
var numberEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Head reads a name's head.
func (s *Store) Head(ctx context.Context, name string) (Head, error) {
	entries, err := s.getMany(ctx, headKeys(name)...)
	if err != nil {
		return Head{}, err
	}
	return decodeHead(entries[0], entries[1])
}

// LastNumbers returns the highest version that each of some names has been given. It leaves out those that have had none.
func (s *Store) LastNumbers(ctx context.Context, names []string) (map[string]int64, error) {
	keys, last := make([]string, len(names)), map[string]int64{}
	for i, name := range names {
		keys[i] = headPrefix + name
	}
	entries, err := s.getMany(ctx, keys...)
	for i := 0; i < len(entries) && err == nil; i++ {
		var h Head
		if err = entries[i].Decode(&h); h.Last != 0 {
			last[names[i]] = h.Last
		}
	}
	return last, err
}

func headKeys(name string) []string { return []string{headPrefix + name, catalog.RestoredKey} }

func decodeHead(e, restored catalog.Entry) (Head, error) {
	h := Head{Same: e.Same(), name: strings.TrimPrefix(e.Key, headPrefix), restored: catalog.LastRestore(restored)}
	err := e.Decode(&h)
	return h, err
}

// Put saves the head.
func (h Head) Put() catalog.Op { return catalog.PutJSON(h.Same.Key, h) }

// highest returns the highest number that may have been given. After a restore with loss, any number below
// the clock may have been given in the lost history, since a version takes over a millisecond to make.
func (h Head) highest() int64 {
	return max(h.Last, time.UnixMicro(h.restored).Sub(numberEpoch).Milliseconds())
}

// Next returns the head after caller has added a version.
func (h Head) Next(caller api.Caller) (Head, error) {
	if h.Latest == 0 {
		h.Owner = caller.Name
	}
	if err := MustOwn(caller, h.Owner, h.name); err != nil {
		return h, err
	}
	if h.Open {
		return h, errs.Exists.Errorf("%s is still being ingested: finish that ingest or drop %[1]s@%d, or choose another name", h.name, h.Latest)
	}
	h.Last = h.highest() + 1
	if h.Latest == 0 {
		h.ID = access.NewID(signal.Ref{Name: h.name, Version: h.Last})
	}
	h.Latest = h.Last
	return h, nil
}

// runBy returns the RunBy of a version that a caller adds.
func runBy(caller api.Caller, h Head) string {
	if caller.Name == h.Owner {
		return ""
	}
	return caller.Name
}

// MustOwn refuses a caller who may not change a signal.
func MustOwn(caller api.Caller, owner, name string) error {
	if !caller.Owns(owner) {
		return errs.Denied.Errorf("%s belongs to %s, and only they or an admin may change it", name, owner)
	}
	return nil
}

// MayRebalance says why a job of the caller's may not move a version for good.
// Nobody else may force a move, or undo a placement that the owner chose.
func MayRebalance(caller api.Caller, sig api.Signal, forced bool) error {
	if sig.Open {
		return errs.Invalid.Errorf("%s is still being ingested, so it can't be moved for good: use placement auto or spread", sig.Ref())
	} else if sig.IsJoin() {
		return errs.Invalid.Errorf("%s reads the rows of other versions, such as %s, so a job can't move them for good: redistribute those", sig.Ref(), sig.Members[0].Ref)
	}
	byHand := len(sig.OnSegments) > 0 || cmp.Or(sig.Key, api.ByBlock) != api.ByBlock
	if (forced || byHand) && !caller.Owns(sig.Owner) {
		return errs.Denied.Errorf("%s belongs to %s, and only they or an admin may move it for good: use placement auto or spread", sig.Name, sig.Owner)
	}
	return nil
}

// NamePrefix starts a key for each name that any signal has had.
const NamePrefix = headPrefix
