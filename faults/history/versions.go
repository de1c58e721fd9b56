package history

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// lookups are the calls whose NotFound says that their Ref does not exist.
var lookups = []Kind{Info, Check, Read, Submit, Move}

const searchLimit = 2 * time.Minute

// shelf is the state of one family. Steps copy it.
type shelf struct {
	open map[client.Ref]bool // has every version that exists
	last map[string]int64    // numbers only rise, even after a drop
}

func (s shelf) add(open bool, refs ...client.Ref) (bool, shelf) {
	s = shelf{maps.Clone(s.open), maps.Clone(s.last)}
	for _, ref := range refs {
		if ref.Version <= s.last[ref.Name] {
			return false, s
		}
		s.open[ref], s.last[ref.Name] = open, ref.Version
	}
	return true, s
}

// find resolves a name with or without a number. Its Version is 0 if there is none.
func (s shelf) find(asked client.Ref) (found client.Ref) {
	for ref := range s.open {
		if matches(asked, ref) && ref.Version > found.Version {
			found = ref
		}
	}
	return found
}

func matches(asked, ref client.Ref) bool {
	return asked.Name == ref.Name && cmp.Or(asked.Version, ref.Version) == ref.Version
}

func (s shelf) shows(seen Seen) bool {
	open, exists := s.open[seen.Ref]
	return exists && open == seen.Open
}

// step is the sequential specification.
func (s shelf) step(op Op) (bool, shelf) {
	found := s.find(op.Ref)
	switch {
	case op.Error != nil:
		return found.Version == 0, s
	case op.Kind == Begin:
		return s.add(true, op.Ref)
	case op.Kind == Job:
		return s.add(false, op.Results...)
	case op.Kind == Close:
		next := shelf{maps.Clone(s.open), s.last}
		next.open[op.Ref] = false
		return s.open[op.Ref], next
	case op.Kind == Drop:
		next := shelf{maps.Clone(s.open), s.last}
		maps.DeleteFunc(next.open, func(ref client.Ref, _ bool) bool { return matches(op.Ref, ref) })
		return found.Version != 0, next
	case op.Kind == Undrop:
		next := shelf{maps.Clone(s.open), s.last}
		next.open[op.Ref] = false
		return found.Version == 0, next
	case op.Kind == List:
		return len(op.Seen) == len(s.open) && !slices.ContainsFunc(op.Seen, func(seen Seen) bool { return !s.shows(seen) }), s
	case op.Kind == Read:
		return found.Version != 0, s
	default:
		return found == op.Seen[0].Ref && s.shows(op.Seen[0]), s
	}
}

var model = porcupine.Model{
	Init: func() any { return shelf{map[client.Ref]bool{}, map[string]int64{}} },
	Step: func(state, input, _ any) (bool, any) { return state.(shelf).step(*input.(*Op)) },
	Equal: func(a, b any) bool {
		return maps.Equal(a.(shelf).open, b.(shelf).open) && maps.Equal(a.(shelf).last, b.(shelf).last)
	},
}

// versions asks whether each family's history is linearizable. A version that no
// client was told it had made, such as that of a cancelled job, explains no reply.
func (c *checker) versions() {
	if slices.ContainsFunc(c.good(Missed), func(op Op) bool { return op.Promise == Saved || strings.HasPrefix(op.Note, Unsettled) }) {
		return // the run was cut short, so some changes are not in the record
	}
	families := map[string][]porcupine.Operation{}
	add := func(name string, op *Op) {
		families[Family(name)] = append(families[Family(name)], porcupine.Operation{Input: op, Call: int64(op.Call), Return: int64(op.Return)})
	}
	for i := range c.ops {
		switch op := &c.ops[i]; {
		case op.failed(errs.NotFound) && slices.Contains(lookups, op.Kind):
			add(op.Ref.Name, op)
		case op.Error != nil:
		case op.Kind == Job && len(op.Results) > 0:
			add(op.Results[0].Name, op)
		case slices.Contains([]Kind{Begin, Close, Drop, Undrop, Move, Info, List, Check, Read}, op.Kind):
			add(op.Ref.Name, op)
		}
	}
	for _, family := range slices.Sorted(maps.Keys(families)) {
		switch ops := families[family]; porcupine.CheckOperationsTimeout(model, ops, searchLimit) {
		case porcupine.Illegal:
			c.broke(Latest, "no order of events explains the replies about "+family, firstUnexplained(ops)...)
		case porcupine.Unknown:
			c.broke(Latest, "the search for an order of events gave up on "+family)
		}
	}
}

// Unsettled begins the Note of a run that ended with changes still under way.
const Unsettled = "some changes never settled"

// firstUnexplained returns the earliest Op that the longest explanation leaves
// out, and then the last few changes called before it returned.
func firstUnexplained(ops []porcupine.Operation) []Op {
	_, info := porcupine.CheckOperationsVerbose(model, ops, searchLimit)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var evidence []Op
	for i, op := range ops {
		if !slices.Contains(longest, i) {
			evidence = append(evidence, *op.Input.(*Op))
			break
		}
	}
	const context = 5
	for _, each := range slices.Backward(ops) {
		op := each.Input.(*Op)
		if len(evidence) > 0 && len(evidence) <= context && op.Call < evidence[0].Return && slices.Contains([]Kind{Begin, Close, Job, Drop, Undrop}, op.Kind) {
			evidence = append(evidence, *op)
		}
	}
	return evidence
}
