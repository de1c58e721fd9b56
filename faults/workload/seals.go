package workload

import (
	"errors"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
)

// LeastForStripes is the fewest nodes on which recordings are sealed.
const LeastForStripes = 8

// sealer keeps one recording sealed for the whole run. It makes, seals, appends to and drops another.
type sealer struct {
	user          string
	kept, changed recording
}

func (s *sealer) step(a *actor) {
	it, name := &s.changed, s.user+".resealed+raw"
	switch n := len(it.versions); {
	case len(s.kept.versions) == 0:
		ref := s.kept.spread(a, s.user+".sealed+raw", 3*a.Samples).ref
		if a.seal(ref, true) {
			a.sealed.Store(&ref)
		}
	case n == 0 || n < maxVersions && a.oneIn(3):
		it.spread(a, name, a.Samples/2+a.Int64N(a.Samples))
	case !a.oneIn(3):
		a.seal(pick(a, it.versions...).Ref, a.oneIn(2))
	case a.oneIn(2):
		a.dropAndUndrop(pick(a, it.versions...).Ref)
	default:
		a.drop(it.versions[0].Ref)
		it.versions = it.versions[1:]
	}
}

// spread ingests or appends so many samples over all streams, placed so that they can be sealed.
func (it *recording) spread(a *actor, name string, samples int64) *scan {
	s := it.plan(a, name)
	s.options.Distribution, s.pipe, s.to = client.Distribution{}, false, s.from+samples/int64(s.noise.NChan*s.noise.NPol)
	it.finish(a)
	return s
}

// seal seals a version, and reads it meanwhile. It reports whether that succeeded.
func (a *actor) seal(ref client.Ref, freeSpare bool) (sealed bool) {
	a.readDuring(ref, a.settle, func() (client.Signal, error) {
		got, err := a.c.Seal(a.life, client.SealRequest{Signal: ref.String(), FreeSpare: freeSpare})
		if sealed = err == nil; sealed && (got.Seal == nil || !got.Seal.Proven || freeSpare && !got.Seal.SpareUntil.IsZero()) {
			a.log.Miss(history.Latest, "the seal of %s succeeded, and gave: %v", ref, got.Seal)
		}
		return got.Signal, err
	})
	return sealed
}

// AwaitSealed returns a recording that is sealed and has no spare, once it survives all the losses that its code allows.
func (w *Workload) AwaitSealed() (ref client.Ref, losses int) {
	w.Await(history.Repaired, func() error {
		sealed := w.sealed.Load()
		if sealed == nil {
			return errors.New("no recording has been sealed")
		}
		info, err := w.Inspect(*sealed)
		if err != nil {
			return err
		} else if info.Seal == nil || *info.Survives < info.Seal.Parity {
			return fmt.Errorf("%s is sealed %v, and survives %d losses", sealed, info.Seal, *info.Survives)
		}
		ref, losses = *sealed, info.Seal.Parity
		return nil
	})
	return ref, losses
}

// AwaitProven waits until a recording's stripes are proven, without asking for its seal.
func (w *Workload) AwaitProven(ref client.Ref) {
	w.Await(history.Repaired, func() error {
		info, err := w.Inspect(ref)
		if err == nil && (info.Seal == nil || !info.Seal.Proven) {
			return fmt.Errorf("%s is sealed %v", ref, info.Seal)
		}
		return err
	})
}

// ExpectReadable waits until a version has been read whole, and checked.
func (w *Workload) ExpectReadable(ref client.Ref) {
	a := &actor{Workload: w, name: "auditor", c: w.admin}
	w.Await(history.Saved, func() error {
		_, err := a.check(ref, a.once)
		return errors.Join(err, a.readBack(ref, a.once))
	})
}

// Spread is Ingest for about so many pieces, which can be sealed.
func (s *Script) Spread(name string, pieces int) client.Ref {
	const pieceSamples = 128 << 10 // those of the least batch
	if s.recordings[name] == nil {
		s.recordings[name] = &recording{}
	}
	s.last = s.recordings[name].spread(s.a, s.user+"."+name+"+raw", int64(pieces)*pieceSamples-s.a.Int64N(pieceSamples/2))
	return s.last.ref
}

// Seal seals a version, and reads it meanwhile.
func (s *Script) Seal(ref client.Ref, freeSpare bool) { s.a.seal(ref, freeSpare) }
