package access

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// Earlier releases did not record all that some results were made from. Such a result lists an untraced ID, which is private until
// its owner chooses otherwise. A suspect is a signal that may be what was not recorded.
//
// Invariant: an untraced ID also binds by the terms that any suspect has been given since that choice. Those never keep out the
// ID's owner, who can choose again. So a set on the true source reaches the result, and a set on another takes it from nobody for good.

// Doubt marks an untraced ID or a suspect. It never changes.
type Doubt struct {
	Untraced bool `json:"untraced,omitempty"`
	Suspect  bool `json:"suspect,omitempty"`
	// Made is when the untraced result was made, or the suspect began. It is zero if that is not known.
	Made time.Time `json:"made,omitzero"`
	// Apart has, between spaces, the names that several signals had in turn, of which the upgrade has found the ones behind the untraced result.
	Apart string `json:"apart,omitempty"`
}

// UntracedID stands in a dump's embargo for the untraced ID that its load is to make.
const UntracedID = "untraced"

// chosenAt returns the number of the change that gave a record with a Doubt its present terms.
func (all records) chosenAt(id string) int64 {
	r := all[id]
	if shared := all[r.Family]; shared.Change > r.Change {
		return shared.Change
	}
	return cmp.Or(r.ChosenAt, r.Change)
}

// suspects has the private ones, with their present terms and ChosenAt. Each list is of one access, and has the latest first.
type suspects [][]Record

func (all records) suspects(ids []string) suspects {
	byAccess := map[string][]Record{}
	for _, id := range ids {
		if r := all.present(id); r.Project != "" {
			r.ChosenAt = all.chosenAt(id)
			access := fmt.Sprint(r.Access)
			byAccess[access] = append(byAccess[access], r)
		}
	}
	var lists suspects
	for _, access := range slices.Sorted(maps.Keys(byAccess)) {
		slices.SortFunc(byAccess[access], func(a, b Record) int { return cmp.Compare(b.ChosenAt, a.ChosenAt) })
		lists = append(lists, byAccess[access])
	}
	return lists
}

// binding returns the embargoes that they add to an untraced ID, whose terms some change chose.
// They are the same for every version that lists it, so no result is less private than its input.
func (s suspects) binding(untraced Record, chosenAt int64) (embargoes []api.Embargo) {
	for _, list := range s {
		for _, r := range list {
			if r.ChosenAt <= chosenAt {
				break
			}
			tooLate := !untraced.Made.IsZero() && r.Made.After(untraced.Made)
			if !tooLate && !slices.Contains(strings.Fields(untraced.Apart), NameOf(r.Signal)) {
				embargoes = append(embargoes, api.Embargo{Signal: untraced.Signal, Owner: untraced.Owner, Access: r.Access, Changed: r.Changed})
				break
			}
		}
	}
	return embargoes
}

// Mark gives a doubt to a record that Get has read, or Create has made. An untraced one whose terms nobody has chosen heeds only later changes.
func (e *Edit) Mark(id string, d Doubt) {
	r := e.records[id]
	r.Doubt = d
	if e.records[id] = r; r.Change == 0 {
		if !slices.Contains(e.created, id) {
			e.created = append(e.created, id)
		}
		return
	}
	e.Put(e.present(id))
	if r = e.records[id]; d.Untraced && r.Chosen().IsZero() {
		r.ChosenAt = 0
		e.records[id] = r
	}
}

// Withhold makes an untraced ID for a signal that Get has read. It is private to a project, and in the signal's family, so that a set on the signal replaces its terms.
func (e *Edit) Withhold(r Record, id, project string) {
	r.Family, r.Withheld = cmp.Or(r.Family, FamilyOf(r.Signal, r.Owner)), id
	e.Put(r)
	terms := api.Embargo{Signal: id, Owner: r.Owner, Access: api.Access{Project: project}}
	e.records[id], e.changed[id] = Record{Embargo: terms, Family: r.Family, Doubt: Doubt{Untraced: true}}, true
}
