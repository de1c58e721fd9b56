package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
)

// A batch spends most of its time waiting for two disks, so many are in flight,
// within a bound on their memory. A long source has larger batches, and so gets up to 2 GiB.
const (
	parallelBatches = 32
	parallelRuns    = 8
	ingestMemory    = 256 << 20
	sourceShare     = 128 // the bound is at least the source's size over this
)

// Source is samples to ingest.
type Source struct {
	// Meta describes them. If its Samples is 0 the length is unknown, and Read
	// is called in order; otherwise it is called concurrently.
	Meta Meta
	// Fingerprint identifies the content, in at most 128 bytes. Ingesting the
	// same fingerprint under the same name again resumes. If it is empty, the
	// ingest cannot be resumed.
	Fingerprint string
	// Read puts samples [from, from+n) of every stream in dst, as rows of
	// Meta.Coding.Bytes(n) bytes. n is to-from unless the source ends sooner.
	Read func(dst []byte, from, to int64) (n int64, gaps []Gap, err error)

	// hash is the Fingerprint that FromBytes gave, which other samples have too if they are equal.
	hash string
	// empty says that FromBytes was given no samples, so a length of 0 is not an unknown one.
	empty bool
	// derived is as in a Recording, or zero if the caller stated Meta.
	derived api.Derivation
	// mostBatchSamples is as in api.IngestRequest.
	mostBatchSamples int64
	// leadingGap and trailingGap are as in a Recording. A signal that lacks only those samples has all of the source.
	leadingGap  int64
	trailingGap *int64
	// weights is as a Recording's ReadWeights.
	weights func(dst []byte, from, to int64) error
	// unknownOrigin is as in api.IngestRequest.
	unknownOrigin bool
	// spooled is nil unless the source is a pipe's spool.
	spooled *spoolPass
}

// rows returns how many rows a batch has.
func (s Source) rows() int {
	if s.weights != nil {
		return s.Meta.StoredStreams()
	}
	return s.Meta.Streams()
}

// withoutEndGaps returns the source as release 0.3.0.dev0 and those before it read it, and whether that differs.
func (s Source) withoutEndGaps() (Source, bool) {
	lead, trail := s.leadingGap, *cmp.Or(s.trailingGap, new(int64))
	s = s.after(lead)
	s.trailingGap, s.spooled = nil, nil // its batches are not those that the spool has marked
	s.Meta.Samples = max(0, s.Meta.Samples-lead-trail)
	return s, lead+trail > 0
}

// after returns a source that begins so many samples later. The caller sees to its length.
func (s Source) after(lead int64) Source {
	read := s.Read
	s.leadingGap = max(0, s.leadingGap-lead)
	if s.Meta.Start != (Time{}) {
		if s.derived.Skipped == 0 {
			s.derived.Epoch = s.Meta.Start
		}
		s.derived.Skipped += lead
		s.Meta.Start = s.Meta.Start.AddSamples(lead, s.Meta.Rate)
	}
	s.Read = func(dst []byte, from, to int64) (int64, []Gap, error) {
		n, gaps, err := read(dst, from+lead, to+lead)
		for i := range gaps {
			gaps[i].From, gaps[i].To = gaps[i].From-lead, gaps[i].To-lead
		}
		return n, gaps, err
	}
	return s
}

// OpenRecording reads the headers of one observation's files.
func OpenRecording(paths []string, o Overrides) (*Recording, error) { return format.Open(paths, o) }

// FromRecording returns the samples of a recording.
func FromRecording(r *Recording) Source {
	return Source{Meta: r.Meta, Fingerprint: r.Fingerprint, Read: r.Read, derived: r.Derived, mostBatchSamples: r.MostBatchSamples, leadingGap: r.LeadingGap, trailingGap: &r.TrailingGap, weights: r.ReadWeights}
}

// FromBytes returns samples that lie in memory, stream by stream. Equal samples
// are the same source unless their start times differ. So without a start, an append
// of the very samples that a signal ends with fails with ErrExists.
func FromBytes(meta Meta, data []byte) Source {
	row := meta.Coding.Bytes(meta.Samples)
	read := func(dst []byte, from, to int64) (int64, []Gap, error) {
		if want := row * int64(meta.Streams()); want != int64(len(data)) {
			return 0, nil, errs.Invalid.Errorf("the description gives %d bytes of samples, and there are %d", want, len(data))
		}
		n := max(0, min(to, meta.Samples)-from)
		size := meta.Coding.Bytes(n)
		for s := range int64(meta.Streams()) {
			copy(dst[s*size:][:size], data[s*row+meta.Coding.Bytes(from):])
		}
		return n, nil, nil
	}
	fingerprint := fmt.Sprintf("%x", xxh3.Hash128(data).Bytes())
	if meta.Start != (Time{}) {
		fingerprint += " " + meta.Start.String()
	}
	return Source{Meta: meta, Fingerprint: fingerprint, Read: read, hash: fingerprint, empty: meta.Samples == 0}
}

// IngestOptions may be left zero.
type IngestOptions struct {
	Distribution
	// Access keeps the samples private. An append keeps the signal's, and is refused if it names another.
	Access
	// NeverPublic has a zero PublicFrom insist on no date, so that an append is refused if the signal has one.
	NeverPublic bool
	// Owner is the caller unless an administrator names another.
	Owner string
	// Append makes a new version with these samples after the latest one's, and a
	// gap between them if they start later than it ends. The signal must exist.
	Append bool
	// Saved is told of each batch once it is durable, in any order but one at a time.
	Saved func(Batch) `json:"-"`
}

// Batch is samples [From, To) of a source, in every stream.
type Batch struct {
	Ref
	From, To int64
	// Earlier says that a former attempt at the ingest had saved it.
	Earlier bool
	// Again says that it had been saved before, and was sent again to replace lost rows.
	Again bool
}

// Ingest stores a source as a signal. If it fails, the batches saved so far
// stay as an open version, and calling it again sends only the others. What
// was saved is compared with the source, and any of it that the cluster has lost is stored again.
func (c *Client) Ingest(ctx context.Context, name string, source Source, o IngestOptions) (SignalInfo, error) {
	if source.empty {
		return SignalInfo{}, errs.Invalid.Errorf("there are no samples to store as %s: give some, and their number in Meta.Samples", name)
	}
	remedy := "ingest it again to resume, close it, or drop it"
	if source.Fingerprint == "" {
		source.Fingerprint, remedy = rand.Text(), "this source can't be resumed: close it to keep them, or drop it"
	}
	r := api.IngestRequest{Name: name, Meta: source.Meta, Source: source.Fingerprint, Append: o.Append, Distribution: o.Distribution, Owner: o.Owner, Project: o.Project}
	r.MostBatchSamples, r.LeadingGap, r.Weights = source.mostBatchSamples, source.leadingGap, source.weights != nil
	r.Derived = cmp.Or(source.derived, api.Derivation{Format: api.Array, RateGiven: true})
	r.UnknownOrigin, r.LeastSamples = source.unknownOrigin, source.spooled.leastSamples()
	r.FirstBin = new(0) // a file of a profile that begins in mid-turn is not opened
	r.FromFile = source.derived.Known() && source.Meta.Samples > 0
	if o.NeverPublic || !o.PublicFrom.IsZero() {
		r.PublicFrom = &o.PublicFrom
	}
	begun, err := source.spooled.rejoin(ctx, c, r)
	if err != nil {
		return SignalInfo{}, err
	}
	for begun.Version == 0 {
		r.Last = new(begun.Last)
		if begun, err = call[api.Ingest](ctx, c, brief, post("/v1/ingest", r)); err != nil {
			if inner, has := source.withoutEndGaps(); has && !o.Append && errors.Is(err, errs.Exists) { // it may replace a lost manifest
				if info, other := c.Ingest(ctx, name, inner, o); !errors.Is(other, errs.Exists) {
					return info, other
				}
			}
			return SignalInfo{}, err
		}
		// A version is about to be opened, and is only if no other has been since this reply.
		if begun.Version == 0 && o.Append && r.FromFile && r.Meta.Start == (Time{}) {
			if err := c.refuseRepeat(ctx, name, source); err != nil {
				return SignalInfo{}, err
			}
		}
	}
	source.spooled.begun(begun)
	in, err := c.compare(ctx, begun, source, o)
	// Several scans with lost rows may be like a source that has no start time. A stream can't be read again for the next.
	for errors.Is(err, errs.Exists) && begun.Closed && source.Meta.Start == (Time{}) && source.Meta.Samples > 0 {
		r.RestoreFrom = begun.Base + 1
		next, none := call[api.Ingest](ctx, c, brief, post("/v1/ingest", r))
		if errors.Is(none, errs.Exists) {
			break
		} else if none != nil {
			return SignalInfo{}, none
		}
		begun = next
		in, err = c.compare(ctx, begun, source, o)
	}
	if err != nil {
		return SignalInfo{}, err
	}
	if begun.Closed {
		restored := slices.ContainsFunc(begun.Stored, func(s api.Stretch) bool { return s.Resend })
		if o.Append && source.Meta.Start == (Time{}) && source.Fingerprint == source.hash && !restored {
			return SignalInfo{}, errs.Exists.Errorf("%s already ends with these very samples, so nothing is added: if they are new ones and no repeat, give them the start %s", name, begun.End)
		}
		return c.Info(ctx, begun.String())
	}
	samples, err := in.sendAll(ctx)
	if source.spooled != nil && err != nil { // its spool has the rest, and says what to do
		return SignalInfo{}, err
	} else if err != nil {
		return SignalInfo{}, fmt.Errorf("%s is left open with the batches saved so far (%s): %w", begun.Ref, remedy, err)
	}
	if source.spooled != nil {
		return in.finishPipe(ctx, samples)
	}
	return c.closeWith(ctx, begun.Ref, samples)
}

// closeWith ends an ingest whose batches are all saved.
func (c *Client) closeWith(ctx context.Context, ref Ref, samples int64) (SignalInfo, error) {
	return call[SignalInfo](ctx, c, lasting, post("/v1/ingest/close", api.CloseIngest{Ref: ref, Samples: samples}))
}

// compare takes up an ingest that has begun. It checks the source against what is stored, and restores what is lost.
func (c *Client) compare(ctx context.Context, begun api.Ingest, source Source, o IngestOptions) (*ingest, error) {
	if err := c.learnRoute(ctx, begun.Route); err != nil {
		return nil, err
	}
	in := &ingest{Client: c, Ingest: begun, source: source, pace: newPace(c), saved: o.Saved}
	in.window = newWindow(in.bytes(in.BatchSamples))
	if err := in.compareStored(ctx); err != nil || !begun.Closed {
		return in, err
	}
	return in, in.checkWhole()
}

// learnRoute asks for the addresses of the nodes, if a route has any that the client does not know.
func (c *Client) learnRoute(ctx context.Context, route []int) (err error) {
	if c.only == nil && slices.ContainsFunc(route, func(node int) bool { return c.address(node) == "" }) {
		_, err = c.Nodes(ctx)
	}
	return err
}

// ingest is an ingest under way.
type ingest struct {
	*Client
	api.Ingest
	source Source
	window window
	pace   *pace
	mu     sync.Mutex // held while saved runs
	saved  func(Batch)
	// leftOut counts the source's samples for which the version has only blank stretches.
	leftOut atomic.Int64
}

// batch is samples that have been read, and not yet acknowledged.
type batch struct {
	api.Batch
	from   int64 // in the source
	buffer *memory.Buffer
	checked
	reread bool
}

func (in *ingest) bytes(samples int64) int64 {
	return int64(in.source.rows()) * in.source.Meta.Coding.Bytes(samples)
}

func (in *ingest) group(ctx context.Context) (*errgroup.Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	budget := max(ingestMemory, in.bytes(in.source.Meta.Samples/sourceShare))
	group.SetLimit(int(max(2, min(parallelBatches, budget/in.bytes(in.BatchSamples)))))
	return group, ctx
}

// compareStored reads what was saved before, and sends whatever is asked for or differs. The cluster refuses the latter.
func (in *ingest) compareStored(outer context.Context) error {
	if in.source.Meta.Samples == 0 && !in.Closed {
		return nil // it is read in order, and sendInOrder sees to every batch
	}
	group, ctx := in.group(outer)
	if in.source.Meta.Samples == 0 {
		group.SetLimit(1)
	}
	for _, stored := range in.Stored {
		if ctx.Err() != nil {
			break
		}
		if stored.From < in.source.spooled.first() {
			continue
		}
		group.Go(func() error {
			b, err := in.read(stored.From, stored.To-stored.From)
			if err != nil {
				return err
			}
			b.Again = &api.Again{Base: in.Base, From: stored.From}
			switch {
			case !stored.Resend && in.checksum(b) == stored.Checksum, in.source.spooled.excuses(b, stored):
				in.tell(b, true)
			case stored.Blank:
				in.leftOut.Add(b.Samples)
			default:
				return in.put(ctx, b)
			}
			b.buffer.Release()
			return nil
		})
	}
	return cmp.Or(group.Wait(), outer.Err())
}

// checkWhole refuses a source that has more than a closed version, which has all been compared with it.
func (in *ingest) checkWhole() error {
	if len(in.Stored) == 0 {
		return nil
	}
	end := in.Stored[len(in.Stored)-1].To
	length := cmp.Or(in.source.Meta.Samples, end)
	for mayBeGap := in.source.Meta.Samples == 0; mayBeGap; { // a pipe's trailing gap is known only at its end
		b, err := in.read(length, in.BatchSamples)
		if err != nil {
			return err
		}
		b.buffer.Release()
		length, mayBeGap = length+b.Samples, b.Samples == in.BatchSamples && len(b.Gaps) > 0
	}
	if length-*cmp.Or(in.source.trailingGap, new(int64)) <= end && in.leftOut.Load() == 0 {
		return nil
	}
	kept, resent := end-in.leftOut.Load(), slices.ContainsFunc(in.Stored, func(s api.Stretch) bool { return s.Resend })
	if in.source.spooled != nil {
		return in.source.spooled.closedShort(in.Ref, end, kept == end && !resent && end%in.BatchSamples == 0)
	}
	if !in.Intact && resent {
		return errs.Exists.Errorf("the lost rows of %s are stored again, but it was closed after %d samples of this source, which has more: to store them all, choose another name", in.Ref, kept)
	}
	return errs.Exists.Errorf("%s was closed after %d samples of this source, which has more: drop it and ingest the source again, or choose another name", in.Ref, kept)
}

func (in *ingest) checksum(b batch) string {
	box, size := in.source.Meta.Range(in.Base+b.from, in.Base+b.from+b.Samples), in.source.Meta.Coding.Bytes(b.Samples)
	box.Streams = in.source.rows()
	var sum uint64
	for row := range box.Streams {
		sum += box.RowChecksum(row, xxh3.Hash(b.buffer.Bytes[int64(row)*size:][:size]))
	}
	return fmt.Sprintf("%016x", sum)
}

// sendAll returns the length of the source.
func (in *ingest) sendAll(ctx context.Context) (int64, error) {
	group, ctx := in.group(ctx)
	length := in.source.Meta.Samples
	var err error
	if length == 0 {
		length, err = in.sendInOrder(ctx, group)
	} else {
		err = in.sendMissing(ctx, group)
	}
	if sendErr := group.Wait(); sendErr != nil {
		return 0, sendErr
	}
	return length, err
}

// sendMissing goes on with the batches before one that can't be read, so that closing the ingest keeps all of those.
func (in *ingest) sendMissing(ctx context.Context, group *errgroup.Group) error {
	length := in.source.Meta.Samples
	var unreadable firstFailure
	for index := range inTurn(in.Route, (length+in.BatchSamples-1)/in.BatchSamples) {
		if ctx.Err() != nil {
			break
		}
		samples := min(in.BatchSamples, length-index*in.BatchSamples)
		_, stored := slices.BinarySearchFunc(in.Stored, index*in.BatchSamples, func(s api.Stretch, from int64) int { return cmp.Compare(s.From, from) })
		if stored || unreadable.before(index) { // compareStored has seen to the former
			continue
		}
		group.Go(func() error {
			b, err := in.read(index*in.BatchSamples, samples)
			if err == nil && b.Samples != samples {
				b.buffer.Release()
				err = errs.Invalid.Errorf("the source ended after %d of its %d samples", index*in.BatchSamples+b.Samples, length)
			}
			if err != nil {
				unreadable.note(index, err)
				return nil
			}
			return in.put(ctx, b)
		})
	}
	stopped := ctx.Err() // which Wait sets in any case
	if err := group.Wait(); err != nil {
		return err
	}
	return cmp.Or(unreadable.err, stopped)
}

// firstFailure is the error of the lowest batch that has had one.
type firstFailure struct {
	mu    sync.Mutex
	index int64
	err   error
}

func (f *firstFailure) note(index int64, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.err == nil || index < f.index {
		f.index, f.err = index, err
	}
}

func (f *firstFailure) before(index int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.err != nil && f.index < index
}

// inTurn yields the numbers of some batches. Where the route has runs of them for one node,
// it takes from several runs in turn, so that no one node's link or disks set the pace.
func inTurn(route []int, batches int64) iter.Seq[int64] {
	node := func(index int64) int { return route[index%int64(len(route))] }
	return func(yield func(int64) bool) {
		var runs [][2]int64 // what is left of each: from, to
		for next := int64(0); next < batches || len(runs) > 0; {
			for len(runs) < parallelRuns && next < batches {
				from := next
				for next++; next < batches && next-from < parallelBatches && node(next) == node(from); {
					next++
				}
				runs = append(runs, [2]int64{from, next})
			}
			run := runs[0]
			if runs = runs[1:]; run[0]+1 < run[1] {
				runs = append(runs, [2]int64{run[0] + 1, run[1]})
			}
			if !yield(run[0]) {
				return
			}
		}
	}
}

func (in *ingest) sendInOrder(ctx context.Context, group *errgroup.Group) (length int64, err error) {
	length = in.source.spooled.first()
	for index := length / in.BatchSamples; length == index*in.BatchSamples && ctx.Err() == nil; index++ {
		b, err := in.read(length, in.BatchSamples)
		if err != nil {
			return 0, err
		}
		if b.Samples == 0 {
			b.buffer.Release()
			break
		}
		length += b.Samples
		if has, err := in.hasAlready(b); has || err != nil {
			b.buffer.Release()
			if err != nil {
				return 0, err
			}
			in.tell(b, true)
			continue
		}
		done := in.source.spooled.sending()
		group.Go(func() error { return done(in.put(ctx, b)) })
	}
	return length, ctx.Err()
}

func (in *ingest) read(from, samples int64) (batch, error) {
	b := batch{Batch: api.Batch{Ref: in.Ref, Index: from / in.BatchSamples, Weights: in.source.weights != nil}, from: from, buffer: memory.Get(int(in.bytes(samples)))}
	var err error
	b.Samples, b.Gaps, err = in.source.Read(b.buffer.Bytes, from, from+samples)
	if m := in.source.Meta; err == nil && b.Weights {
		err = in.source.weights(b.buffer.Bytes[m.Coding.BoxBytes(m.Range(0, b.Samples)):], from, from+b.Samples)
	}
	if err != nil {
		b.buffer.Release()
		return b, err
	}
	b.checked = withChecksum(b.buffer.Bytes[:in.bytes(b.Samples)])
	return b, nil
}

// put sends a batch until it is acknowledged, and releases it.
func (in *ingest) put(ctx context.Context, b batch) error {
	defer b.buffer.Release()
	best := in.Route[b.Index%int64(len(in.Route))]
	usual := in.pace.usual(int64(len(b.samples)))
	if b.Again != nil {
		best, usual = in.Route[0], 0 // each rewrites the version, and one node can take them in turn
	}
	line, _ := json.Marshal(b.Batch) // it has no floats
	line = append(line, '\n')
	err := in.window.within(ctx, func() error {
		return in.pace.deliver(ctx, best, int64(len(b.samples)), func(ctx context.Context, node int) error {
			return in.sendChecked(ctx, node, "/v1/ingest/batch", line, b.checked, usual)
		})
	})
	if errors.Is(err, errSpoilt) && in.source.Meta.Samples > 0 && !b.reread { // a stream can't be read again
		fresh, err := in.read(b.from, b.Samples)
		if fresh.Again, fresh.reread = b.Again, true; err != nil {
			return err
		}
		return in.put(ctx, fresh)
	} else if err == nil {
		in.tell(b, false)
	}
	return err
}

func (in *ingest) tell(b batch, earlier bool) {
	if in.source.spooled.saved(b.from); in.saved != nil {
		in.mu.Lock()
		defer in.mu.Unlock()
		earlier = earlier || in.Intact
		in.saved(Batch{in.Ref, b.from, b.from + b.Samples, earlier, b.Again != nil && !earlier})
	}
}
