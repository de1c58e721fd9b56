package holding

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
)

var (
	a, b, c      = ID{Owner: 1}, ID{Owner: 2}, ID{Owner: 3}
	x            = signal.Ref{Name: "x", Version: 1}
	wide, narrow = placement.Code{K: 10, M: 3}, placement.Code{K: 4, M: 2}
)

// stored returns a holding as if it had been read.
func stored(h Holding) *Holding {
	h.Ref, h.Same = x, catalog.Cond{Key: h.ID.Key(Prefix), Rev: 1}
	return &h
}

// describe gives a transaction in short: "if" for a condition, "free" for an entry in the queue, and "=" for a count.
func describe(t *testing.T, conds []catalog.Cond, ops []catalog.Op) string {
	var words []string
	short := strings.NewReplacer(Prefix, "", FreePrefix, "free:", a.Key(""), "a", b.Key(""), "b", c.Key(""), "c")
	for _, cond := range conds {
		words = append(words, "if:"+short.Replace(cond.Key))
	}
	for _, op := range ops {
		word := short.Replace(op.Key())
		if op.Value() == nil {
			word = "delete:" + word
		} else if strings.HasPrefix(op.Key(), Prefix) {
			var h Holding
			if err := json.Unmarshal(op.Value(), &h); err != nil {
				t.Fatal(err)
			}
			word += fmt.Sprint("=", h.Refs, map[bool]string{true: ",appended"}[h.Appended])
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

func TestTheTransactionOfEachEdit(t *testing.T) {
	one, child := stored(Holding{ID: a, Refs: 1}), stored(Holding{ID: b, Refs: 1, Parent: a})
	for name, test := range map[string]struct {
		graph Graph
		edit  Edit
		want  string
	}{
		"a new version":         {nil, Edit{Save: []Holding{{ID: a, Refs: 9}}, Refer: []ID{a}}, "a=1"},
		"an append":             {Graph{one, nil}, Edit{Save: []Holding{{ID: b, Parent: a}}, Refer: []ID{b}}, "if:a b=1 a=2,appended"},
		"a move":                {Graph{one}, Edit{Save: []Holding{{ID: b}}, Refer: []ID{b, {}}, Release: []ID{a, {}}}, "if:a b=1 a=0 free:a"},
		"a spare that stays":    {Graph{one}, Edit{Save: []Holding{{ID: b}}, Refer: []ID{b, c}, Release: []ID{a, c}}, "if:a b=1 a=0 free:a"},
		"a spare and a former":  {Graph{one}, Edit{Save: []Holding{{ID: b, Former: a}}, Refer: []ID{b, a}, Release: []ID{a}}, "if:a b=1 a=2"},
		"results' common parts": {nil, Edit{Save: []Holding{{ID: a, Parent: c}, {ID: b, Parent: c}, {ID: c}}, Refer: []ID{a, b}}, "a=1 b=1 c=2"},
		"a parent handed on":    {Graph{one, child}, Edit{Save: []Holding{{ID: b, Parent: c}, {ID: c, Ref: x, Parent: a}}}, "if:b b=1 c=1,appended"},
		"a first parent":        {Graph{one, stored(Holding{ID: b, Refs: 1})}, Edit{Save: []Holding{{ID: b, Parent: a}}}, "if:b if:a b=1 a=2,appended"},
		"a purge in one step":   {Graph{one}, Edit{Release: []ID{a}, Delete: []ID{a}}, "if:a delete:a"},
		"a deletion":            {Graph{one, stored(Holding{ID: b, Parent: a})}, Edit{Delete: []ID{b}}, "if:b if:a delete:b delete:free:b a=0 free:a"},

		// Stored state that breaks an invariant can still be changed and deleted.
		"a release too many":     {Graph{stored(Holding{ID: a})}, Edit{Release: []ID{a}}, "if:a a=0 free:a"},
		"a negative count":       {Graph{stored(Holding{ID: a, Refs: -1})}, Edit{Delete: []ID{a}}, "if:a delete:a delete:free:a"},
		"a count that is low":    {Graph{one, child}, Edit{Save: []Holding{*child}, Release: []ID{a}}, "if:b if:a b=1 a=1"},
		"a parent that has gone": {Graph{child}, Edit{Save: []Holding{{ID: b, Parent: a, CutAt: 5}}}, "if:b b=1"},
		"stripes on copies": {
			Graph{one, stored(Holding{ID: b, Refs: 1, Parent: a, Code: wide})}, Edit{Save: []Holding{{ID: b, Parent: a, Code: wide, Proof: Proven}}}, "if:b b=1",
		},
	} {
		conds, ops, err := Apply(test.graph, test.edit)
		if got := describe(t, conds, ops); err != nil || got != test.want {
			t.Errorf("%s gives %q, %v; want %q", name, got, err, test.want)
		}
	}
}

//proves:holding-deleted-unused holding-freed-for-good
func TestEditsThatWouldBreakAnInvariantAreRefused(t *testing.T) {
	one, sealed := stored(Holding{ID: a, Refs: 1}), stored(Holding{ID: a, Refs: 1, Code: wide})
	continuing := func(code placement.Code) Edit {
		return Edit{Save: []Holding{{ID: b, Parent: a, Code: code}}, Refer: []ID{b}}
	}
	for name, test := range map[string]struct {
		graph Graph
		edit  Edit
		want  error
	}{
		"a holding with no ID":          {nil, Edit{Save: []Holding{{}}}, errs.Internal},
		"a holding with no references":  {nil, Edit{Save: []Holding{{ID: a}}}, errs.Internal},
		"a holding that is saved twice": {Graph{one}, Edit{Save: []Holding{*one, *one}}, errs.Internal},
		"its own parent":                {Graph{one}, Edit{Save: []Holding{{ID: a, Parent: a}}}, errs.Internal},
		"a release that was not read":   {nil, Edit{Release: []ID{a}}, errs.Internal},
		"a deletion that was not read":  {nil, Edit{Delete: []ID{a}}, errs.Internal},
		"a deletion of one in use":      {Graph{one}, Edit{Delete: []ID{a}}, errs.Internal},
		"a reference to one freed":      {Graph{stored(Holding{ID: a})}, Edit{Refer: []ID{a}}, ErrRaced},
		"a child of one freed":          {Graph{stored(Holding{ID: a})}, continuing(placement.Code{}), ErrRaced},
		"a child of one cut":            {Graph{stored(Holding{ID: a, Refs: 1, CutAt: 5})}, continuing(placement.Code{}), ErrRaced},
		"stripes on copies":             {Graph{one}, continuing(wide), errs.Corrupt},
		"stripes on other stripes":      {Graph{sealed}, continuing(narrow), errs.Corrupt},
		"a proof before the parent's": {
			Graph{sealed, stored(Holding{ID: b, Refs: 1, Parent: a, Code: wide})}, Edit{Save: []Holding{{ID: b, Parent: a, Code: wide, Proof: Proven}}}, errs.Unavailable,
		},
	} {
		if conds, ops, err := Apply(test.graph, test.edit); !errors.Is(err, test.want) || conds != nil || ops != nil {
			t.Errorf("%s gives %q, %v; want %v", name, describe(t, conds, ops), err, test.want)
		}
	}
}

// model is a catalog of holdings, with the records that refer to them.
type model struct {
	entries  map[string]catalog.Entry
	holdings map[string]*Holding // the entries under Prefix, decoded
	records  map[int]record
	rev      int64
	random   *rand.Rand
}

type record struct{ own, spare ID }

// plan is an edit, and the change to one record that goes with it. A zero record is one that does not exist.
type plan struct {
	graph    Graph
	edit     Edit
	key      int
	was, now record
}

// draw plans one of the product's changes, on the catalog as it is now.
func (m *model) draw() (p plan) {
	const keys = 8
	r := m.random
	p.key = r.IntN(keys)
	p.was = m.records[p.key]
	p.now = p.was
	// A parent is older than its child. The order of IDs stands for that.
	fresh, base := Holding{ID: ID{Owner: uint64(m.rev)<<32 + uint64(r.Uint32())}, Ref: x}, m.records[r.IntN(keys)].own
	held := m.holdings[p.was.own.Key(Prefix)]
	switch kind := r.IntN(7); {
	case held == nil: // an ingest or an append
		fresh.Parent, p.now.own = base, fresh.ID
		p.edit.Save = []Holding{fresh}
	case kind == 0: // a purge
		p.now = record{}
	case kind == 1: // a move or a seal
		fresh.Parent, fresh.Former = base, []ID{{}, held.ID}[r.IntN(2)]
		p.now, p.edit.Save = record{fresh.ID, []ID{{}, held.ID, p.was.spare}[r.IntN(3)]}, []Holding{*held, fresh}
	case kind == 2:
		p.now.spare = ID{}
	case kind == 3 && base.Owner < held.ID.Owner: // a rebase, or a cut
		p.edit.Save = []Holding{*held}
		p.edit.Save[0].Parent = base
	case kind == 4:
		p.edit.Save = []Holding{*held}
		p.edit.Save[0].Former = ID{}
	default: // the janitor
		for _, key := range slices.Sorted(maps.Keys(m.entries)) {
			if strings.HasPrefix(key, FreePrefix) && r.IntN(2) == 0 {
				var id ID
				_ = m.entries[key].Decode(&id) // Apply wrote it
				p.edit.Delete = append(p.edit.Delete, id)
			}
		}
	}
	p.edit.Refer, p.edit.Release = []ID{p.now.own, p.now.spare}, []ID{p.was.own, p.was.spare}
	p.graph = slices.Collect(maps.Values(m.holdings))
	return p
}

// commit makes a plan's transaction, and reports whether its conditions held.
func (m *model) commit(t *testing.T, p plan) bool {
	before := fmt.Sprint(p.edit)
	var graph []Holding
	for _, h := range p.graph {
		graph = append(graph, *h)
	}
	conds, ops, err := Apply(p.graph, p.edit)
	if err != nil {
		t.Fatal(err)
	} else if before != fmt.Sprint(p.edit) || !slices.EqualFunc(graph, p.graph, func(a Holding, b *Holding) bool { return reflect.DeepEqual(a, *b) }) {
		t.Fatal("Apply changed its arguments")
	}
	if m.records[p.key] != p.was || slices.ContainsFunc(conds, func(c catalog.Cond) bool { return m.entries[c.Key].Rev != c.Rev }) {
		return false
	}
	m.rev++
	m.records[p.key] = p.now
	for _, op := range ops {
		if m.entries[op.Key()].Rev == m.rev {
			t.Fatalf("one transaction changes %s twice", op.Key())
		} else if m.entries[op.Key()] = (catalog.Entry{Key: op.Key(), Value: op.Value(), Rev: m.rev}); op.Value() == nil {
			delete(m.entries, op.Key())
			delete(m.holdings, op.Key())
		} else if strings.HasPrefix(op.Key(), Prefix) {
			m.holdings[op.Key()], _ = Decode(m.entries[op.Key()]) // Apply wrote it
		}
	}
	return true
}

// recount compares every count, and the queue, with the references that there are.
func (m *model) recount(t *testing.T) {
	found, counted, queued := map[ID]int{}, map[ID]int{}, len(m.entries)-len(m.holdings)
	for _, r := range m.records {
		found[r.own]++
		found[r.spare]++
	}
	for _, h := range m.holdings {
		found[h.Parent]++
		found[h.Former]++
		if h.Refs != 0 {
			counted[h.ID] = h.Refs
		} else if queued--; m.entries[h.ID.Key(FreePrefix)].Rev == 0 {
			t.Fatalf("%v has no references, and is not queued", h.ID)
		}
	}
	if delete(found, ID{}); !maps.Equal(found, counted) || queued != 0 {
		t.Fatalf("the counts are %v, the references %v, and %d too many are queued", counted, found, queued)
	}
}

// Each plan waits while up to two others commit, so this also shows that Apply's conditions are enough.
func TestRandomEditsAgreeWithARecount(t *testing.T) {
	var lost, deleted int
	for seed := range uint64(20) {
		m := &model{entries: map[string]catalog.Entry{}, holdings: map[string]*Holding{}, records: map[int]record{}, rev: 1, random: rand.New(rand.NewPCG(seed, 0))}
		var waiting []plan
		for range 250 {
			if waiting = append(waiting, m.draw()); len(waiting) < 3 {
				continue
			}
			i := m.random.IntN(len(waiting))
			if !m.commit(t, waiting[i]) {
				lost++
			} else {
				deleted += len(waiting[i].edit.Delete)
			}
			waiting = slices.Delete(waiting, i, i+1)
			m.recount(t)
		}
	}
	if lost < 100 || deleted < 100 {
		t.Errorf("only %d races were lost and %d holdings deleted, which tests too little", lost, deleted)
	}
}
