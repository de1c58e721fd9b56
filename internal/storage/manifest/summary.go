package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/shelf"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Summary lets an inner page answer for everything under it. It counts rows by group and not by
// segment, since groups move. So its size is bounded by the cluster's, and not by the version's.
type Summary struct {
	Shares []Share
	// GapCount and GapSamples count the merged gaps that no piece outside the page can lengthen. Edges has the others.
	// Gaps may overlap. A sample counts once, and not yet if it is also in Edges.
	GapCount, GapSamples int64
	Edges                []signal.Gap
	// LastFrom is where the last piece starts.
	LastFrom int64
	// Overcounts says that GapSamples may count a sample once for each gap that it is in, so it is not to be used.
	Overcounts bool
}

// Share is what one group holds, or if it is of stripes, one of its roles.
type Share struct {
	Group       placement.Group
	Rows, Bytes int64
	Role        int
}

const (
	// mergedAtOnce is about how many gaps a Tally works on together.
	mergedAtOnce = 1 << 16
	// A Tally sorts the gaps of a transpose's stripes in runs of runGaps, and keeps to about runsMemory bytes for those.
	runGaps, runsMemory = 64, 16 << 20
)

// Tally adds up pieces and summaries, which must come in order of time.
type Tally struct {
	// Within is the part of the signal whose gaps count.
	Within signal.Box
	// Groups says which have split. A summary counts only whole groups, so it can't answer for those.
	Groups placement.Groups
	// Listed has the first gaps, up to List of them.
	List   int
	Listed []signal.Gap
	// Scratch makes a file for the gaps of a transpose's stripes, if there are millions.
	Scratch func() (disk.ScratchFile, error)

	sum     Summary
	shares  map[Share]Share // by their groups and roles alone
	earlier int64           // where the pieces before the first end, if there are any
	hasPast bool
	left    int // how many edges there were when they were last merged
	// runs, if it is set, takes the pieces' gaps, and gives them back by where each run starts.
	// Only a transpose's stripes need it, which all span the same time.
	runs    *shelf.Map[PackedGaps]
	shelved int
}

// AddPage gives an empty tally the pieces of a page that want accepts. want must accept a child as Search's does,
// and whole says that it accepts all of it. Only leaves, and pages with split groups or with gaps yet to be listed, are gone through.
func (t *Tally) AddPage(p *Page, open Opener, want, whole func(Totals) bool) error {
	empty := *t
	if err := t.addPage(p, open, want, whole); !errors.Is(err, errUnsettled) {
		return err
	}
	*t = empty
	store := shelf.New(runsMemory, t.Scratch)
	defer store.Close()
	t.runs = new(shelf.NewMap[PackedGaps](store))
	if err := t.addPage(p, open, want, whole); err != nil {
		return err
	}
	for _, run := range t.runs.All() {
		gaps, err := run.Unpack()
		if err != nil {
			return err
		}
		t.addGaps(gaps[0].From, gaps, t.Within)
	}
	return store.Err()
}

// errUnsettled stops a tally that does not sort its gaps, once it holds too many that a later stripe might lengthen.
var errUnsettled = errors.New("the stripes have too many gaps to hold")

func byStart(a, b signal.Gap) int { return cmp.Compare(a.From, b.From) }

func (t *Tally) addPage(p *Page, open Opener, want, whole func(Totals) bool) error {
	for _, c := range p.Children {
		if !want(c.Totals) {
			continue
		}
		below, err := open(c.File)
		if err != nil {
			return err
		}
		if c.Gapped {
			t.settle(c.From)
		}
		if t.canUse(below.Summary) && whole(c.Totals) && (!c.Gapped || len(t.Listed) == t.List && t.runs == nil) {
			t.addSummary(below.Summary)
		} else if err := t.addPage(below, open, want, whole); err != nil {
			return err
		}
	}
	for i := range p.Pieces {
		if want(totalsOf(&p.Pieces[i])) {
			piece, err := unpacked(p.Pieces[i])
			if err != nil {
				return err
			}
			t.addPiece(&piece)
		}
		if t.left > mergedAtOnce && p.Pieces[i].Box.Stride > 0 {
			return errUnsettled
		}
	}
	return nil
}

func (t *Tally) canUse(s *Summary) bool {
	hasSplit := func(share Share) bool { return len(t.Groups.Parts(share.Group)) > 1 }
	return s != nil && !s.Overcounts && t.left <= mergedAtOnce && !slices.ContainsFunc(s.Shares, hasSplit)
}

func (t *Tally) addShare(s Share) {
	if t.shares == nil {
		t.shares = map[Share]Share{}
	}
	key := Share{Group: s.Group, Role: s.Role}
	had := t.shares[key]
	t.shares[key] = Share{s.Group, had.Rows + s.Rows, had.Bytes + s.Bytes, s.Role}
}

func (t *Tally) addSummary(s *Summary) {
	for _, share := range s.Shares {
		t.addShare(share)
	}
	t.sum.GapCount += s.GapCount
	t.sum.GapSamples += s.GapSamples
	t.sum.Edges, t.sum.LastFrom = signal.ClipGaps(t.sum.Edges, s.Edges, t.Within), s.LastFrom
}

func (t *Tally) addPiece(p *replica.Piece) {
	t.addShare(Share{t.Groups.Find(*p).Group, int64(p.Box.Streams), p.Size, p.Role})
	span := t.Within
	span.From, span.To = p.Box.From, min(p.Box.To, span.To)
	if t.sum.LastFrom = p.Box.From; t.runs == nil {
		t.addGaps(p.Box.From, p.Gaps, span)
		return
	}
	gaps := signal.ClipGaps(nil, p.Gaps, span)
	slices.SortFunc(gaps, byStart)
	for run := range slices.Chunk(gaps, runGaps) {
		t.runs.Set(fmt.Sprintf("%016x%x", run[0].From, t.shelved), PackGaps(run))
		t.shelved++
	}
}

// addGaps adds the parts of some that lie in a box, given a sample before which no gap of these or any later ones starts.
func (t *Tally) addGaps(from int64, gaps []signal.Gap, within signal.Box) {
	if len(t.sum.Edges) > 2*t.left+mergedAtOnce {
		t.settle(from)
	}
	t.sum.Edges = signal.ClipGaps(t.sum.Edges, gaps, within)
}

// settle counts the gaps that end before a sample, which no later piece can lengthen.
func (t *Tally) settle(before int64) {
	all := signal.JoinInTime(t.sum.Edges)
	t.left = 0
	for i, g := range all { // in place, since none of a result's can end before all its stripes have been added
		if g.To >= before || t.hasPast && g.From <= t.earlier {
			all[i], all[t.left] = all[t.left], g
			t.left++
		}
	}
	ended := signal.MergeGaps(all[t.left:])
	t.sum.Edges, t.sum.GapCount = all[:t.left], t.sum.GapCount+int64(signal.SpreadCount(ended))
	first, reach := 0, int64(0)
	for i, g := range ended { // in parts that share no time
		if reach = max(reach, g.To); i+1 == len(ended) || i-first >= max(mergedAtOnce, t.left) && reach <= ended[i+1].From {
			t.sum.GapSamples += signal.Covered(slices.Concat(ended[first:i+1], t.sum.Edges)) - signal.Covered(t.sum.Edges)
			first = i + 1
		}
	}
	t.Listed = append(t.Listed, ended[:min(len(ended), t.List)]...)
	slices.SortStableFunc(t.Listed, byStart)
	t.Listed = t.Listed[:min(len(t.Listed), t.List)]
}

// Finish returns the sums, given that no later piece starts before a sample.
func (t *Tally) Finish(next int64) *Summary {
	t.settle(next)
	t.sum.Shares = slices.Collect(maps.Values(t.shares))
	return &t.sum
}
