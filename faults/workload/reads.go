package workload

import (
	"context"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// The calls here return errors only to say whether to go on: the record has them.

// caller is actor.once or actor.settle.
type caller func(history.Op, func(*history.Op) error) error

// glance lists a family, and asks for the latest version of one of its names.
func (a *actor) glance() { _, _ = a.latest() }

func (a *actor) latest() (client.Signal, error) {
	_, families := a.stock.all()
	if len(families) == 0 {
		return client.Signal{}, errs.NotFound
	}
	seen, err := a.list(pick(a, families...), a.once)
	if err != nil || len(seen) == 0 {
		return client.Signal{}, errs.NotFound
	}
	return a.info(client.Ref{Name: pick(a, seen...).Name}, a.once)
}

// browse reads whatever it finds, the moment that it appears, or an older version.
func (a *actor) browse() {
	if items, _ := a.stock.all(); len(items) > 0 && a.oneIn(3) {
		a.inspect(pick(a, items...).Ref)
	} else if s, err := a.latest(); err == nil {
		_ = a.read(s, 0, s.Samples, a.once)
	}
}

// inspect has a version checked, and reads some of it.
func (a *actor) inspect(ref client.Ref) {
	s, err := a.info(ref, a.once)
	if err != nil {
		return
	}
	_, _ = a.check(s.Ref(), a.once)
	from, to := int64(0), s.Samples
	if s.Made == nil && a.oneIn(2) {
		from = a.Int64N(to + 1)
		to -= a.Int64N(to - from + 1)
	}
	_ = a.read(s, from, to, a.once)
}

func (a *actor) readBack(ref client.Ref, do caller) error {
	s, err := a.info(ref, do)
	if err != nil {
		return err
	}
	return a.read(s, 0, s.Samples, do)
}

func (a *actor) list(family string, do caller) (seen []history.Seen, err error) {
	err = do(history.Op{Kind: history.List, Ref: client.Ref{Name: family}}, func(op *history.Op) error {
		for s, err := range a.c.List(a.life, client.ListRequest{Prefix: family, Versions: true}) {
			if err != nil {
				return err
			}
			op.Seen = append(op.Seen, history.SeenOf(s))
		}
		seen = op.Seen
		return nil
	})
	return seen, err
}

func (a *actor) info(ref client.Ref, do caller) (s client.Signal, err error) {
	err = do(history.Op{Kind: history.Info, Ref: ref}, func(op *history.Op) error {
		info, err := a.c.Info(a.life, ref.String())
		s, op.Seen = info.Signal, []history.Seen{history.SeenOf(info.Signal)}
		return err
	})
	return s, err
}

func (a *actor) check(ref client.Ref, do caller) (c client.Check, err error) {
	err = do(history.Op{Kind: history.Check, Ref: ref}, func(op *history.Op) (err error) {
		c, err = a.c.Check(a.life, ref.String())
		op.Seen = []history.Seen{{Ref: c.Ref, Open: c.Open, Samples: c.Samples, Rows: c.Rows, Checksum: c.Checksum}}
		return err
	})
	return c, err
}

// read fetches samples [from, to), which must be all of them if s is a result.
func (a *actor) read(s client.Signal, from, to int64, do caller) error {
	if from == to {
		return nil
	}
	box := s.Range(from, to)
	data := make([]byte, s.BoxBytes(box))
	return do(history.Op{Kind: history.Read, Ref: s.Ref(), From: from, To: to}, func(op *history.Op) error {
		data := data
		err := a.c.Read(a.life, s, box, data)
		if err == nil && s.Made != nil && s.Kind.Detected() {
			weights := make([]byte, s.BoxBytes(s.WeightsOf(box)))
			err = a.c.Read(a.life, s, s.WeightsOf(box), weights)
			data = append(data, weights...)
		}
		if err != nil {
			return err
		}
		if op.Digest = xxh3.Hash(data); s.Made != nil {
			op.Key = s.Made.Request.Key
			op.Against, err = a.compare(s, data, op.Digest)
		}
		return err
	})
}

// compare measures a result against the reference for what its job was asked
// to do. The input is made afresh, not read from the cluster.
func (w *Workload) compare(s client.Signal, data []byte, digest uint64) (*client.Report, error) {
	type reading struct {
		client.Ref
		digest uint64
	}
	if known, ok := w.references.Load(reading{s.Ref(), digest}); ok {
		return known.(*client.Report), nil
	}
	found, ok := w.stock.orders.Load(s.Made.Request.Key)
	if !ok {
		return nil, errs.Corrupt.Errorf("%s was made by a job that nobody submitted", s.Ref())
	}
	o := found.(order)
	recipe, err := recipe.Resolve(o.args, o.input.noise.Meta(o.input.samples), nil)
	if err != nil {
		return nil, err
	}
	if o.input.noise.GapEvery > 0 || o.input.noise.HoleTo > 0 {
		gaps := func(_ context.Context, box client.Box) ([]client.Gap, error) {
			return o.input.noise.Gaps(o.input.samples, box), nil
		}
		if err := recipe.SetGaps(gaps); err != nil {
			return nil, err
		}
	}
	result := 0
	if dms := s.Made.Request.DMs; len(dms) > 0 {
		if result = slices.Index(o.args.DMs, dms[s.Made.Result]); result < 0 {
			return nil, errs.Corrupt.Errorf("%s is at a DM that its job was not given", s.Ref())
		}
	}
	if want := recipe.Results[result].Meta; want.Samples != s.Samples || want.Streams() != s.Streams() {
		return nil, errs.Corrupt.Errorf("%s has %d streams of %d samples, and should have %d of %d", s.Ref(), s.Streams(), s.Samples, want.Streams(), want.Samples)
	}
	report, err := reference.Verify(w.life, recipe, result, o.input.noise.Read, nil, func(_ context.Context, box client.Box, dst []byte) error {
		signal.Copy(dst, box, data, client.Box{Streams: s.StoredStreams(), To: s.Samples}, s.Coding.Bytes(1))
		return nil
	})
	if err != nil {
		return nil, err
	}
	if !(report.RelL2 < math.MaxFloat64) {
		report.RelL2 = math.MaxFloat32 // JSON has no NaN
	}
	w.references.Store(reading{s.Ref(), digest}, &report)
	return &report, nil
}
