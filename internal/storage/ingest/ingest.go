// Package ingest takes a recording's batches, and closes it as a version.
//
// A batch is acknowledged once its files are synced on two nodes and its record is in the catalog.
// Every few hundred batches are folded into a leaf of the manifest, and closing writes the top page.
package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/dump"
	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/list"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/storage/found"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Ingester is one node's part in ingests. Any node can take any batch.
type Ingester struct {
	// UpgradeDump gives a dump of this cluster the IDs that its signals now have. Set it before the first use.
	UpgradeDump func(context.Context, *dump.Head) error
	// Cluster is this one's ID. Set it likewise.
	Cluster string
	// LostAndFound is the node's. Set it likewise.
	LostAndFound *found.LostAndFound
	// Saved, unless it is nil, is shown each piece of voltages that this node has just committed. Set it likewise.
	Saved func(ref signal.Ref, coding signal.Coding, piece *replica.Piece, rows []byte)

	versions *version.Store
	reader   *read.Reader
	states   *lru.Cache[signal.Ref, *version.Version] // without their tails
	loads    *lru.Cache[uint64, *version.Loading]
	drafts   chan *draft // see WithdrawDrafts
}

// New returns a node's Ingester.
func New(versions *version.Store) *Ingester {
	states, _ := lru.New[signal.Ref, *version.Version](256) // only a size below 1 is refused
	loads, _ := lru.New[uint64, *version.Loading](64)
	return &Ingester{versions: versions, reader: read.New(versions), states: states, loads: loads, drafts: make(chan *draft, mostDrafts)}
}

// Limits on what is ingested.
const (
	maxStreams     = 1 << 20
	maxSamples     = 1 << 50
	maxSourceBytes = 128
	maxHeaderBytes = 64 << 10
)

// batchSamples returns a power of two that makes a batch about 8 MiB: less for a short source, so that
// it still spreads, and up to 64 MiB for a long one, so that it makes fewer files, or if rows would be tiny.
// Every batch costs a commit and two files, so one under 1 MiB is made only to reach a few nodes.
func batchSamples(m signal.Meta) int64 {
	const usual, least, most, leastRow = 8 << 20, 256 << 10, 64 << 20, 16 << 10
	const small, fewBatches, leastBatches, leastLarge = 1 << 20, 8, 64, 4096
	perEight := int64(m.StoredStreams()) * m.Coding.Bytes(8)
	size := int64(usual)
	if total := min(m.Samples/8, most*leastLarge/perEight+1) * perEight; m.Samples > 0 {
		size = max(least, min(small, total/fewBatches), min(usual, total/leastBatches), total/leastLarge)
	}
	size = min(max(size, int64(m.Streams())*leastRow), most)
	return 8 << (bits.Len64(uint64(max(1, size/perEight))) - 1)
}

func checkIngest(r api.IngestRequest, headerRoom int) error {
	m, c := r.Meta, r.Meta.Coding
	header := 0
	for key, value := range m.Header {
		header += len(key) + len(value)
	}
	finite := func(x float64) bool { return !math.IsNaN(x - x) }
	switch {
	case r.Source == "" || len(r.Source) > maxSourceBytes:
		return errs.Invalid.Errorf("an ingest needs a fingerprint of its source, of 1 to %d bytes", maxSourceBytes)
	case !slices.Contains([]signal.Kind{signal.Voltage, signal.Spectrum, signal.Filterbank, signal.Profile}, m.Kind) && !m.Kind.FromSearch():
		return errs.Invalid.Errorf("%.40q is not a kind of signal: use voltage, spectrum, filterbank or profile", m.Kind)
	case m.NChan < 1 || m.NPol < 1 || m.NChan > maxStreams/m.NPol:
		return errs.Invalid.Errorf("%d channels of %d polarisations are not 1 to %d streams", m.NChan, m.NPol, maxStreams)
	case m.Samples < 0 || m.Samples > maxSamples/int64(m.Streams()):
		return errs.Invalid.Errorf("%d samples in each of %d streams are not 0 to 2^50 in all", m.Samples, m.Streams())
	case !slices.Contains([]int{1, 2, 4, 8, 16, 32}, c.Bits):
		return errs.Invalid.Errorf("values of %d bits can't be stored: use 1, 2, 4, 8, 16 or 32", c.Bits)
	case c.Levels != nil && (c.Bits > 8 || len(c.Levels) != 1<<c.Bits):
		return errs.Invalid.Errorf("%d levels don't suit values of %d bits", len(c.Levels), c.Bits)
	case !finite(m.FreqMHz) || !finite(m.BWMHz) || !finite(m.Rate) || m.Rate <= 0:
		return errs.Invalid.Errorf("the frequency (%g MHz) and bandwidth (%g MHz) must be finite, and the sample rate (%g Hz) positive", m.FreqMHz, m.BWMHz, m.Rate)
	case m.Folded < 0:
		return errs.Invalid.Errorf("a profile can't have %g s folded into it", m.Folded)
	case firstBin(r) != 0 && !r.Append:
		return wrongPhase(r, 0)
	case r.Weights && !takesWeights(m):
		return errNoWeights
	case header > headerRoom:
		return errs.Invalid.Errorf("the header has %d bytes, and at most %d can be kept", header, headerRoom)
	}
	return cmp.Or(signal.CheckName(r.Name), r.Access().Check())
}

// upperKeys returns a header with its keys in upper case, as every reader of them expects.
func upperKeys(header map[string]string) (map[string]string, error) {
	upper := make(map[string]string, len(header))
	for key, value := range header {
		if err := list.Set(upper, key, value); err != nil {
			return nil, err
		}
	}
	return upper, nil
}

// checkShortBatches refuses batches that would not start on a byte, or would be too many.
func checkShortBatches(r api.IngestRequest) error {
	const shortening, fewBatches = 16, 4096
	least := max(8, batchSamples(r.Meta)/shortening)
	for least > 8 && r.Meta.Samples > 0 && r.Meta.Samples/(least/2) <= fewBatches {
		least /= 2
	}
	switch most := r.MostBatchSamples; {
	case most == 0:
	case most < 0 || most&(most-1) != 0:
		return errs.Invalid.Errorf("most_batch_samples is %d, but must be a power of two", most)
	case most < least && r.Meta.Samples == 0:
		return errs.Invalid.Errorf("most_batch_samples is %d, too few for an ingest of unknown length: give its samples, or ask for at least %d", most, least)
	case most < least:
		return errs.Invalid.Errorf("most_batch_samples is %d, too few for an ingest of %d samples: ask for at least %d. "+
			"If so many have over %d gaps, copy the signal with `chirpdb dump` and `load`", most, r.Meta.Samples, least, api.MaxBatchGaps)
	}
	return nil
}

// checkProcessing refuses a start, a fold, a dedispersion or a derotation that no recorder or job could have made.
// Voltages may have the constant 0, which means that it is not known, and no job will then dedisperse them.
// Dumps are not held to it, since earlier releases stored such signals.
func checkProcessing(m signal.Meta) error {
	switch d := m.Dedispersed; {
	case m.Kind == signal.Pulses:
		return errs.Invalid.Errorf("only a search makes a signal of the kind %s: copy one with `chirpdb dump` and `load`", m.Kind)
	case time.Unix(m.Start.Unix, 0).UTC().Year() < 1:
		return errs.Invalid.Errorf("the start %s is before the year 1: give the true one, or none", m.Start)
	case m.Bins < 0 || m.Bins > recipe.MaxBins || m.Kind == signal.Profile && m.Bins == 0:
		return errs.Invalid.Errorf("a %s can't have %d phase bins: give 1 to %d for a profile, and otherwise none", m.Kind, m.Bins, recipe.MaxBins)
	case d != nil && (d.Constant < 0 || d.Constant == 0 && m.Kind.Detected() || d.ReferenceMHz < 0):
		return errs.Invalid.Errorf("a dedispersion can't have the constant %g and the reference %g MHz: give a positive constant, such as %g, and a reference that is positive, or 0 for each channel's centre",
			d.Constant, d.ReferenceMHz, recipe.DispersionConstant)
	}
	return m.CheckRemovals()
}

// BeginIngest opens a version for batches, or finds the one that the same source
// opened before.
func (in *Ingester) BeginIngest(ctx context.Context, caller api.Caller, r api.IngestRequest) (_ api.Ingest, err error) {
	if r.Meta.Header, err = upperKeys(r.Meta.Header); err != nil {
		return api.Ingest{}, err
	}
	if err := in.takeAccess(ctx, &r); err != nil {
		return api.Ingest{}, err
	}
	if err := cmp.Or(checkIngest(r, maxHeaderBytes), format.TakeDedispersion(&r.Meta)); err != nil {
		return api.Ingest{}, err
	}
	if err := cmp.Or(checkProcessing(r.Meta), checkShortBatches(r)); err != nil {
		return api.Ingest{}, err
	}
	if r.Owner != "" && !caller.Owns(r.Owner) {
		return api.Ingest{}, errs.Denied.Errorf("only an administrator may store a signal as %.40s's, and %s is not one", r.Owner, caller.Name)
	}
	if err := in.versions.CheckTerms(ctx, r.Owner, ""); err != nil {
		return api.Ingest{}, err
	}
	if err := in.checkProject(ctx, r); err != nil {
		return api.Ingest{}, err
	}
	if r.RestoreFrom > 0 {
		return in.offerHealing(ctx, caller, r, errs.Exists.Errorf("no later scan of %s is like this source and has lost rows", r.Name))
	}
	from, err := in.originsOf(ctx, caller, r)
	if err != nil {
		return api.Ingest{}, err
	}
	var v *version.Version
	err = version.UntilSettled(ctx, func() (err error) {
		v, err = in.begin(ctx, caller, r, from)
		return err
	})
	if last, ok := errors.AsType[otherLast](err); ok {
		return api.Ingest{Ref: signal.Ref{Name: r.Name}, Last: int64(last)}, nil
	} else if errors.Is(err, errs.Exists) || errors.Is(err, errs.Invalid) {
		return in.offerHealing(ctx, caller, r, err)
	} else if err != nil {
		return api.Ingest{}, in.versions.MakeRoom(ctx, err)
	}
	if v, err = in.takeBackToResume(ctx, v); err != nil {
		return api.Ingest{}, in.versions.MakeRoom(ctx, err)
	}
	reply := api.Ingest{Base: v.Ingest.Base, Ref: v.Ref(), BatchSamples: v.Ingest.BatchSamples, Saved: []int64{}, Closed: !v.Open}
	reply.Route = placement.New(in.versions.Files.Roster(), v.Signal, v.Ingest.Batches()).Route(v.Ingest.Scan, v.Ingest.Blocks)
	if !v.Open {
		reply.End = v.Start.AddSamples(v.Samples, v.Rate)
		if _, err := in.healGaps(ctx, v); err != nil {
			return api.Ingest{}, err
		}
	}
	if v.Open {
		if err := in.versions.NoteOpening(ctx, v); err != nil {
			return api.Ingest{}, in.versions.MakeRoom(ctx, err)
		}
	}
	reply.Stored, err = in.stretches(ctx, v, reply.Base, math.MaxInt64)
	for i, stored := range reply.Stored {
		reply.Stored[i].Blank = false // these gaps are the source's own, or resumableAs would have refused it
		if v.Open && !stored.Resend {
			reply.Saved = append(reply.Saved, stored.From/reply.BatchSamples)
		}
	}
	return reply, err
}

// otherLast is a name's highest number, when the request expected another.
type otherLast int64

func (otherLast) Error() string { return "the name has had other versions" }

// begin is one try of BeginIngest.
func (in *Ingester) begin(ctx context.Context, caller api.Caller, r api.IngestRequest, from origins) (*version.Version, error) {
	s := in.versions
	together := catalog.Expecting(ctx, version.EpochKey)
	h, err := s.Head(together, r.Name)
	if err != nil {
		return nil, err
	}
	groups, err := s.Groups(together)
	if err != nil {
		return nil, err
	}
	v := &version.Version{Record: version.Record{Format: version.Format}, Groups: groups}
	v.Meta, v.Distribution = r.Meta, r.Distribution
	v.Samples = 0
	if r.Derived.Known() {
		v.Derived = r.Derived
	}
	v.Ingest = &version.Ingest{Source: r.Source, Release: api.Release, Total: r.Meta.Samples, BatchSamples: batchSamples(r.Meta), Noted: true}
	if r.MostBatchSamples > 0 {
		v.Ingest.BatchSamples = min(v.Ingest.BatchSamples, r.MostBatchSamples)
	}
	var base *version.Version
	if h.Latest != 0 {
		base, err = s.Load(ctx, signal.Ref{Name: r.Name, Version: h.Latest})
		if errors.Is(err, errs.NotFound) {
			return nil, version.ErrRaced
		} else if err != nil {
			return nil, err
		}
		if base.Extracted != nil { // a later version would not be bound by its sources
			return nil, errs.Exists.Errorf("signal %s exists, and is an extract, which can't be appended to: choose another name", r.Name)
		}
		v.Continue(&base.Record)
		if lost, err := in.replaceable(ctx, caller, base, r); err != nil {
			return nil, err
		} else if lost != nil {
			if err := in.sameTerms(base.Signal, r); err != nil {
				return nil, err
			}
			v.Ingest.BatchSamples, v.Ingest.Checksum, base = lost.Ingest.BatchSamples, lost.Checksum, nil
			v.StandApart()
		}
	}
	if base != nil {
		if was := base.Ingest; was != nil && was.Source == r.Source && caller.Owns(h.Owner) && (r.Append || was.Scan == 0) {
			return base, cmp.Or(resumableAs(&base.Record, r), in.sameTerms(base.Signal, r))
		}
		if !r.Append {
			return nil, errs.Exists.Errorf("signal %s exists: choose another name, drop it, or add to it with --append", r.Name)
		}
		if _, err := h.Next(caller); err != nil {
			return nil, err
		}
		if isUndatedFile(r) {
			if earlier, err := in.appendedBefore(ctx, base, r.Source); err != nil {
				return nil, err
			} else if earlier != nil {
				return earlier, cmp.Or(resumableAs(&earlier.Record, r), in.sameTerms(earlier.Signal, r))
			}
		}
		if err := cmp.Or(in.checkAppend(ctx, caller, base.Signal, from), follow(&v.Record, &base.Record, r, s.Files.Roster()), in.sameTerms(base.Signal, r), s.ShareFiles(ctx, h, &v.Record, &base.Record)); err != nil {
			return nil, err
		}
	}
	if base != nil {
		v.Folded = 0
		if r.Meta.Folded > 0 {
			v.Folded = float64(v.Ingest.Base)/v.Rate + r.Meta.Folded
		}
	}
	if r.Last != nil && *r.Last != h.Last {
		return nil, otherLast(h.Last)
	}
	if h.Latest == 0 && r.Append {
		return nil, errs.NotFound.Errorf("there is no signal %s to append to: check the name, or leave out --append to begin one", r.Name)
	}
	if v.Distribution, err = placement.Settle(s.Files.Roster(), v.Distribution); err != nil {
		return nil, err
	}
	first := h.Latest == 0
	if h, err = h.Next(caller); err != nil {
		return nil, err
	}
	var terms []catalog.Op
	if first {
		h.Owner, v.PrivateStart = cmp.Or(r.Owner, h.Owner), from.finding
		if from.mayBePrivate() {
			r.Project = api.OwnerOnly
		}
		terms = v.Begin(h, r.Access())
	}
	h.Open, v.Ingest.Asked = true, v.Distribution
	v.Name, v.Version, v.Owner, v.Open, v.Created = r.Name, h.Latest, h.Owner, true, s.Clock.Now()
	if isUndatedFile(r) {
		terms = append(terms, v.IndexSource())
	}
	return v, in.open(ctx, v, base, h, terms)
}

func isUndatedFile(r api.IngestRequest) bool { return r.FromFile && r.Meta.Start == signal.Time{} }

// open commits a new ingest, which continues base if that is not nil, and some other changes.
func (in *Ingester) open(ctx context.Context, v, base *version.Version, h version.Head, with []catalog.Op) error {
	s := in.versions
	action := "ingest"
	if base != nil {
		action = "append"
	}
	//guard:begin-head h.Same
	conds := []catalog.Cond{h.Same}
	ops := append([]catalog.Op{h.Put().IfRoom(), event.OfSignal(ctx, action, v.Ref(), fmt.Sprintf("owner %s, %s", v.Owner, v.Access))}, with...)
	v.Held = new(v.NewHolding())
	var parent *version.Holding
	if base != nil {
		var err error
		if parent, err = s.Holding(ctx, base.Holding); err != nil {
			return err
		}
		v.Held.Parent, v.Held.Tree = parent.ID, parent.Tree
		marked, marks, err := s.PassOnDegraded(ctx, base.Ref(), func() ([]signal.Ref, error) { return []signal.Ref{v.Ref()}, nil })
		if err != nil {
			return err
		}
		//guard:append-base base.Same
		//guard:append-hurt marked
		conds, ops = append(conds, base.Same, marked), append(ops, marks...)
	}
	commitAs := func(owner uint64, commit func([]catalog.Cond, []catalog.Op) error) error {
		v.Ingest.Writer, v.Holding.Owner, v.Held.ID.Owner = owner, owner, owner
		version.Count(&v.Signal, v.All().Totals())
		same, saved, err := holding.Apply(holding.Graph{parent}, holding.Edit{Save: []holding.Holding{*v.Held}, Refer: []holding.ID{v.Holding}})
		if err != nil {
			return err
		}
		//guard:append-parent same
		return commit(append(conds, same...), append(append(ops, saved...), v.Put(), s.Renew(owner)))
	}
	if v.Samples == v.Ingest.Base {
		return commitAs(rand.Uint64(), func(conds []catalog.Cond, ops []catalog.Op) error { return s.CommitOpening(ctx, v, conds, ops...) })
	}
	return s.AsMover(ctx, version.ToWrite(placement.Code{}), func(w *version.Mover) (err error) {
		if v.Held.Tree, err = in.bridge(ctx, w, &v.Record, v.Held.Tree); err != nil {
			return err
		}
		return commitAs(w.Owner, func(conds []catalog.Cond, ops []catalog.Op) error { return w.Commit(ctx, v.All(), conds, ops...) })
	})
}
