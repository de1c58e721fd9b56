package access

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// The catalog's keys.
const (
	RecordPrefix  = "table/access/"        // ID: a Record, kept for ever
	changePrefix  = "table/access-change/" // NUMBER: a copy of the Record whose last change had that number
	LastChangeKey = "table/access-last"    // the highest such number
	endPrefix     = "table/access-end/"    // PROJECT/DATE: an api.Access that some signal has had, kept for ever
)

// Record is the owner, project and date of the signal whose ID is Signal. With no owner, only administrators may change it.
type Record struct {
	api.Embargo
	// Family is the ID of the record that it shares with its copies and its original, if it has any.
	Family string `json:"family,omitempty"`
	// Withheld is the ID of a record by which an upgrade keeps the signal private. It is in the signal's family, and goes with it in a gift.
	Withheld string `json:"withheld,omitempty"`
	// LoadOf is the ID of the result whose dump its owner loaded to begin this signal. It never changes.
	LoadOf string `json:"load_of,omitempty"`
	// Gift is the last change of owner, if there has been one.
	Gift Gift `json:"gift,omitzero"`
	// Change is the number of its entry in the log, or 0 if it has none.
	Change int64 `json:"change,omitempty"`
	Doubt
	// ChosenAt is the number of the change that gave its terms, if it has a Doubt and that was not its last.
	ChosenAt int64 `json:"chosen_at,omitempty"`
}

// Gift says when a signal changed hands, and whose it was until then.
type Gift struct {
	Time time.Time `json:"time"`
	From string    `json:"from,omitempty"`
	// Chosen is when its project or date had last been set by then.
	Chosen time.Time `json:"chosen,omitzero"`
}

// Chosen returns when the project or date was last set. Changed also counts a gift, which says nothing of those.
func (r Record) Chosen() time.Time {
	if r.Changed.Equal(r.Gift.Time) {
		return r.Gift.Chosen
	}
	return r.Changed
}

// Known reports whether the record exists. A restore with loss forgets some.
func (r Record) Known() bool { return r.Signal != "" }

func changeKey(number int64) string { return fmt.Sprintf("%s%012d", changePrefix, number) }

// Put saves the record, and its entry in the log if it has a number there.
func (r Record) Put() []catalog.Op {
	ops := []catalog.Op{catalog.PutJSON(RecordPrefix+r.Signal, r)}
	if r.Change != 0 {
		ops = append(ops, catalog.PutJSON(changeKey(r.Change), r))
	}
	return ops
}

// Create returns the changes that give a new ID its record.
func Create(terms api.Embargo) []catalog.Op {
	history := History{}
	history.Add(terms)
	return append(Record{Embargo: terms}.Put(), history.Put()...)
}

// EverNamed returns the present embargoes of all the signals that have had a name.
func EverNamed(ctx context.Context, c *catalog.Catalog, name string) ([]api.Embargo, error) {
	numbered, err := idsWith(ctx, c, name+"@", 0)
	others, unread := idsWith(ctx, c, name+":", 0)
	if err := cmp.Or(err, unread); err != nil {
		return nil, err
	}
	return NewEdit(c).Embargoes(ctx, append(numbered, others...))
}

// IDsWith returns the first few IDs that have a prefix.
func IDsWith(ctx context.Context, c *catalog.Catalog, prefix string) ([]string, error) {
	return idsWith(ctx, c, prefix, 5)
}

func idsWith(ctx context.Context, c *catalog.Catalog, prefix string, limit int) (ids []string, _ error) {
	entries, _, err := c.List(ctx, RecordPrefix+prefix, catalog.ListOptions{Limit: limit, KeysOnly: true})
	for _, e := range entries {
		ids = append(ids, strings.TrimPrefix(e.Key, RecordPrefix))
	}
	return ids, err
}

// OneOwnedBy returns the ID of one of a user's signals, which may have been deleted, or "" if they have never kept one.
func OneOwnedBy(ctx context.Context, c *catalog.Catalog, name string) (string, error) {
	for e, err := range c.All(ctx, RecordPrefix, catalog.ListOptions{}) {
		var r Record
		if err == nil && bytes.Contains(e.Value, []byte(strconv.Quote(name))) { // which saves decoding the rest
			err = e.Decode(&r)
		}
		if err != nil || r.Owner == name && !IsFamily(r.Signal) {
			return r.Signal, err
		}
	}
	return "", nil
}

// records maps an ID to its record.
type records map[string]Record

// present returns a record with its present terms, which are its family's if those were changed last.
func (all records) present(id string) Record {
	r := all[id]
	if shared := all[r.Family]; shared.Change > r.Change {
		return r.withTermsOf(shared)
	}
	return r
}

func (r Record) withTermsOf(family Record) Record {
	r.Access, r.Changed = family.Access, family.Changed
	return r
}
